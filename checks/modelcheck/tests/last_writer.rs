//! A pair's safe state, against a takeover.

mod common;

use baton_modelcheck::last_writer::{LastWriter, Rule};

const PAIR: LastWriter = LastWriter { without: None };

#[test]
fn no_safe_value_lands_after_the_partners_command() {
    common::holds(PAIR);
}

common::each_rule_is_needed! {
    without_reading_the_heartbeat: ReadsItsHeartbeat keeps OneWriter in PAIR;
    without_the_partners_wait: PartnerWaits keeps OneWriter in PAIR;
}
