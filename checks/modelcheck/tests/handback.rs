//! A majority never drives beside a survivor, however fast a gateway's clock, and each rule is needed.

mod common;

use baton_modelcheck::handback::{Handback, Rule};

const LINE: Handback = Handback { without: None };

#[test]
fn a_majority_waits_for_the_survivor_whatever_befalls_the_gateways_disk() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_a_copys_clock: WaitOnCopysClock keeps NoOverlap in LINE;
    without_a_later_stamp: StampFollowsSignature keeps NoOverlap in LINE;
    without_waiting_after_every_start: WaitAfterStart keeps NoOverlap in LINE;
}
