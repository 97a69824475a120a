//! No order undoes a later halt, and no halt a later order, through any takeovers.

mod common;

use baton_modelcheck::halts::{Halts, Rule};

const MOTOR: Halts = Halts::BASE;

#[test]
fn no_motor_runs_on_an_order_from_before_a_halt() {
    common::holds(MOTOR);
}

common::each_rule_is_needed! {
    without_the_logs_refusal: LogRefuses keeps HaltStands in MOTOR;
    without_controls_refusal: ControlRefuses keeps HaltStands in MOTOR;
    without_a_mark: StopLeavesAMark keeps HaltStands in MOTOR;
    without_waiting_for_the_entry_of_a_stop_that_went_ahead: AheadWaitsForItsEntry keeps HaltStands in MOTOR;
    without_a_condition_on_replies: ReplyIsConditional keeps LaterWriteWins in MOTOR;
    without_ignoring_echoes: EchoIsIgnored keeps LaterWriteWins in MOTOR;
    without_an_echo_of_the_stamp: StampIsEchoed keeps LaterWriteWins in MOTOR;
    without_a_stamp_that_lapses: StampLapses keeps LaterWriteWins in MOTOR;
}
