# A trip cuts an abort's dose short

**Found by** a developer, by reading.

**It showed** as an abort whose timer ran out while its pump was tripped, so that the rest could never be given.

**Cause.** An abort never held, since that would stop its other outputs, such as a quench.

**Fix.** It holds if the trip has left it nothing running. To give the abort again adds the rest, or ends it if the pump does not start.
With another output on it still goes on, and its record says what was in doubt. Its one timer cannot be right for both, and to stop or prolong the quench would be worse.
The same goes for a hold that keeps one of two outputs which one timer ends: the program asks for the kept one for as long as the other has time left. The record now says so.
To let the quench end and then hold was weighed, and left. The timer has run out by then, so a second abort would add nothing, and the logic for a hold would undo the abort's.

**Cost.** Such an abort must be given twice.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). The flush and the quench are two phases. A second abort gives the rest, or ends without it.

**Test.** `a_trip_suspends_only_its_own_phase_and_a_second_order_gives_the_rest`, in `crates/control/tests/line/owners/called.rs`.
