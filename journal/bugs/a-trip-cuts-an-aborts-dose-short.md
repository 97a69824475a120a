# A trip cuts an abort's dose short

**Found by** a developer, by reading.

**It showed** as an abort whose timer ran out while its pump was tripped, so that the rest could never be given.

**Cause.** An abort never held, since that would stop its other outputs, such as a quench.

**Fix.** It holds if the trip has left it nothing running. To give the abort again adds the rest, or ends it if the pump does not start.
With another output on it still goes on, and its record says what was in doubt. Its one timer cannot be right for both, and to stop or prolong the quench would be worse.
The same goes for a hold that keeps one of two outputs which one timer ends: the program asks for the kept one for as long as the other has time left. The record now says so.
To let the quench end and then hold was weighed, and left. The timer has run out by then, so a second abort would add nothing, and the logic for a hold would undo the abort's.

**Test.** `an_abort_that_a_trip_has_brought_to_a_stand_holds_and_then_gives_the_rest_or_ends_without_it` and `the_record_says_when_a_hold_keeps_only_one_of_the_outputs_that_a_timer_ends`, in `crates/control/tests/line/owners/doses.rs`. Beside them, `an_abort_whose_pump_trips_beside_a_quench_can_give_the_rest` is expected to fail.

**Cost.** Such an abort must be given twice.
