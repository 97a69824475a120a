//! A section's change of revision, with takeovers and restarts at any step.

mod common;

use baton_modelcheck::revision::{Revisions, Rule};

const LINE: Revisions = Revisions::BASE;

#[test]
fn a_gateway_obeys_no_older_revision_and_no_state_that_was_carried_otherwise() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_the_commands_revision: CommandNamesRevision keeps TakeoverChangesNothing in LINE;
    without_the_digest: ScanHasDigest keeps TakeoverChangesNothing in LINE;
    without_catching_up: HolderCatchesUp keeps RevisionsNeverFall in LINE;
    without_doubting_a_restarted_gateway: StatelessGetsNewest keeps RevisionsNeverFall in LINE;
}
