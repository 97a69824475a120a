//! One revision is chosen for each number, no gateway goes back, and each rule is needed.

mod common;

use baton_modelcheck::revision::{Revisions, Rule};

const RIVALS: Revisions = Revisions { copies: 3, ballots: 3, drives: false, without: None };
const HOLDERS: Revisions = Revisions { copies: 3, ballots: 2, drives: true, without: None };
const FIVE: Revisions = Revisions { copies: 5, ballots: 2, ..RIVALS };

#[test]
fn two_engineers_at_once_have_one_winner_though_a_disk_is_lost() {
    common::holds(RIVALS);
    common::holds(FIVE);
}

#[test]
fn a_gateway_with_no_disk_and_no_log_never_goes_back() {
    common::holds(HOLDERS);
}

common::each_rule_is_needed! {
    without_keeping_promises: KeepPromises keeps OneRevisionPerNumber in RIVALS;
    without_finishing_an_earlier_proposal: EarlierProposalFirst keeps OneRevisionPerNumber in RIVALS;
    without_catching_up_first: CatchUpFirst keeps OneRevisionPerNumber in RIVALS;
    without_merging_votes: MergeVotes keeps OneRevisionPerNumber in RIVALS;
    without_rounds: Rounds keeps OneRevisionPerNumber in FIVE;
    without_the_third_phase: ChosenOnAMajority keeps RevisionsNeverFall in HOLDERS;
    without_a_new_holder_waiting: RefreshWaits keeps RevisionsNeverFall in HOLDERS;
}
