//! A write that was held up never replaces a newer one, and each rule is needed.

mod common;

use baton_modelcheck::held_up::{HeldUp, Rule};

const LINE: HeldUp = HeldUp { copies: 3, numbers: 5, without: None };

#[test]
fn a_write_that_was_given_up_replaces_no_later_one_whenever_it_arrives() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_showing_the_points_number: ShowsThePointsNumber keeps LaterWriteWins in LINE;
    without_showing_a_rivals_number: ShowsItsRivalsNumber keeps LaterWriteWins in LINE;
    without_noting_the_number_before_the_look: NumberBeforeLook keeps LaterWriteWins in LINE;
    without_naming_the_view: NamesItsView keeps LaterWriteWins in LINE;
    without_a_bound_on_a_bursts_excuse: ExcusedOnlyIfKnown keeps LaterWriteWins in LINE;
}
