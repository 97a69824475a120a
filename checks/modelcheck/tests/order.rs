//! A write outranks every write that was over before it began, and each rule is needed.

mod common;

use baton_modelcheck::Budget::AtMost;
use baton_modelcheck::order::{Order, Rule};

const LINE: Order = Order::BASE;
const THREE_WRITES: Order = Order { writes: 3, restarts: AtMost(0), ..LINE };

#[test]
fn a_write_outranks_those_that_were_over_whatever_restarts_and_forgets() {
    common::holds(LINE);
}

common::each_rule_is_needed! {
    without_reserving: QueryReserves keeps LaterWriteWins in LINE;
    without_reserving_again: ReserveAgain keeps LaterWriteWins in THREE_WRITES;
    without_a_ceiling_on_counters: Ceiling keeps LaterWriteWins in LINE;
    without_taking_the_witnesses_counters: CatchUpTakesCounters keeps LaterWriteWins in LINE;
    without_dropping_an_abandoned_write: AbandonedIsDropped keeps LaterWriteWins in LINE;
    without_a_survivor_ignoring_reservations: SurvivorIgnoresReservations keeps LaterWriteWins in THREE_WRITES;
    without_a_gap_for_survivors: SurvivorStaysInTheGap keeps LaterWriteWins in LINE;
}
