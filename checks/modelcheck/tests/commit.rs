//! Whoever computes it, every state that a gateway obeys descends from the last one.

mod common;

use baton_modelcheck::commit::{Commit, Rule};

const LINE: Commit =
    Commit { steps: 3, epochs: 2, one_copy: false, restarts: 2, upsets: 1, without: None };
const ELECTED_AGAIN: Commit = Commit { epochs: 3, one_copy: true, restarts: 1, upsets: 0, ..LINE };

#[test]
fn no_successor_forgets_an_obeyed_step_without_saying_so() {
    common::holds(LINE);
}

#[test]
fn a_copy_that_is_elected_again_forgets_no_obeyed_step_without_saying_so() {
    common::holds(ELECTED_AGAIN);
}

/// The gateway checks it all the same, against a holder with a bug.
#[test]
fn a_holder_that_keeps_its_rules_sends_only_what_descends_from_the_gateways_state() {
    common::holds(Commit { without: Some(Rule::DescendsFromCurrent), ..LINE });
}

common::each_rule_is_needed! {
    without_counting_upsets: SeesEveryUpset keeps UpsetIsNeverUndone in LINE;
    without_the_fence_before_the_state: FenceBeforeState keeps TakeoverChangesNothing in LINE;
    without_asking_for_the_same_epoch: SameEpochIsExact keeps TakeoverChangesNothing in ELECTED_AGAIN;
    without_proof_before_giving_up: GiveUpOnlyOnProof keeps TakeoverChangesNothing in LINE;
    without_the_age_of_skipped_steps: EveryStepIsYoung keeps NoOldInput in LINE;
}
