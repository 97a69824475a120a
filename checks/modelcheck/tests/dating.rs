//! A write whose copy does not hear the gateway is placed rightly beside a halt that went round the log.

mod common;

use baton_modelcheck::dating::{Dating, Rule};

const CLOCKS: Dating = Dating::BASE;

#[test]
fn no_one_paused_node_lets_an_earlier_blind_write_lift_a_halt() {
    common::holds(CLOCKS);
}

common::each_rule_is_needed! {
    with_a_date_that_is_counted_on: CountingOnLiftsNothing keeps HaltStands in CLOCKS;
    without_counting_back: CountsBack keeps LaterWriteWins in CLOCKS;
    with_only_the_writers_age: OldestAgeCounts keeps HaltStands in CLOCKS;
    with_the_age_alone: EarlierOverrules keeps HaltStands in CLOCKS;
}
