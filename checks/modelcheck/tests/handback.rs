//! A majority never drives beside a survivor, however fast a gateway's clock, and each rule is needed.

mod common;

use baton_modelcheck::Disks;
use baton_modelcheck::handback::{Handback, Rule};

const LINE: Handback = Handback { disks: Disks::Kept, without: None };
const FORGETFUL: Handback = Handback { disks: Disks::Old, ..LINE };

#[test]
fn a_majority_waits_for_the_survivor_whatever_befalls_the_gateways_disk() {
    common::holds(FORGETFUL);
}

common::each_rule_is_needed! {
    without_a_copys_clock: WaitOnCopysClock keeps NoOverlap in LINE;
    without_a_later_stamp: StampFollowsSignature keeps NoOverlap in LINE;
    without_keeping_the_token_on_disk: DiskKeepsToken keeps NoOverlap in LINE;
    without_waiting_after_a_forgotten_token: WaitAfterForgottenToken keeps NoOverlap in FORGETFUL;
    without_a_later_round: FenceInLaterRound keeps NoOverlap in FORGETFUL;
}
