//! A halt that goes round the log has a place in the log's order.

mod common;

use baton_modelcheck::pins::{Pins, Rule};

const POINT: Pins = Pins::BASE;

#[test]
fn a_halt_that_goes_round_the_log_outlasts_earlier_writes_and_no_later_one() {
    common::holds(POINT);
}

common::each_rule_is_needed! {
    without_a_pin: HaltPins keeps HaltStands in POINT;
    without_dates: LaterDateLifts keeps LaterWriteWins in POINT;
    without_a_release_by_its_key: KeyReleases keeps LaterWriteWins in POINT;
    without_a_release_by_the_reply: ReplyReleases keeps LaterWriteWins in POINT;
    without_a_look_for_its_key: KnownKeyIsNotTaken keeps LaterWriteWins in POINT;
    without_its_key_in_the_state: StateKeepsKey keeps LaterWriteWins in POINT;
    without_its_key_in_the_reply: ReplyBearsKey keeps LaterWriteWins in POINT;
    without_the_key_of_a_hidden_halt: HiddenKeyIsKept keeps LaterWriteWins in POINT;
    without_word_of_a_lifted_key: LiftedKeyIsTold keeps LaterWriteWins in POINT;
    with_word_of_a_key_that_still_pins: PinnedKeyIsNotTold keeps HaltStands in POINT;
}
