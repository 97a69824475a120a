//! A survivor's readings do not go back, its writes keep their order, and each rule is needed.

mod common;

use baton_modelcheck::Guarantee;
use baton_modelcheck::merges::{Merges, Rule};

const LINE: Merges = Merges { writes: 4, counts_lost_disks: false, without: None };

#[test]
fn no_reading_goes_back_and_no_write_is_out_of_order_between_two_survivors_and_a_majority() {
    common::holds(LINE);
}

#[test]
fn limit_a_survivors_write_gives_way_to_one_that_it_showed_and_then_lost_with_its_disk() {
    common::breaks(Guarantee::ReadsNeverGoBack, Merges { counts_lost_disks: true, ..LINE });
}

common::each_rule_is_needed! {
    without_a_sync_before_showing: ShowOnlySynced keeps ReadsNeverGoBack in LINE;
    without_keeping_a_survivors_write_on_its_disk: KeepOnDisk keeps ReadsNeverGoBack in LINE;
    without_following_the_survivors_log: FollowsItsLog keeps ReadsNeverGoBack in LINE;
    without_yielding_to_a_saved_write: YieldsToSaved keeps LaterWriteWins in LINE;
    without_the_order_of_serials: LaterSerialWins keeps LaterWriteWins in LINE;
    without_remembering_a_refusal: RefusalIsKept keeps ReadsNeverGoBack in LINE;
    without_ending_earlier_losers_at_a_refusal: RefusalEndsLosers keeps ReadsNeverGoBack in LINE;
    without_sparing_earlier_winners_at_a_refusal: RefusalSparesWinners keeps ReadsNeverGoBack in LINE;
}
