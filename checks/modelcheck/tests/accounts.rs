//! A pair's switching ends, at the better gateway, and each rule is needed.

mod common;

use baton_modelcheck::accounts::{Accounts, Rule};

const PAIR: Accounts = Accounts { has_one_connection: [true, false], changes: 4, without: None };

#[test]
fn switching_ends_at_the_better_gateway_whatever_the_devices_do() {
    for has_one_connection in [[false, false], [true, false], [true, true]] {
        common::holds(Accounts { has_one_connection, ..PAIR });
    }
}

common::each_rule_is_needed! {
    without_remembering_failures: RememberFailures keeps SwitchingEnds in PAIR;
    without_doubting_a_second_answer: DoubtASecondAnswer keeps SwitchingEnds in PAIR;
    without_comparing_sums: CompareSums keeps SwitchingEnds in PAIR;
    without_retrying_the_connection: RetryTheConnection keeps BetterGatewayWrites in PAIR;
}
