//! No section goes back to a revision that it has left, though the copy that committed the next one dies.

mod common;

use baton_modelcheck::backing::{Backing, Rule};

const LINE: Backing = Backing { revisions: 2, restarts: 1, without: None };

#[test]
fn no_section_goes_back_through_takeovers_restarts_and_a_change_of_voters() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_telling_a_majority: MajorityHasHeard keeps RevisionsNeverFall in LINE;
    without_both_sets: CountBothSets keeps RevisionsNeverFall in LINE;
    without_asking_the_voters: AskTheVoters keeps RevisionsNeverFall in LINE;
    without_asking_afresh: AskAfterTheLease keeps RevisionsNeverFall in LINE;
    without_catching_up: CatchUpFirst keeps RevisionsNeverFall in LINE;
}
