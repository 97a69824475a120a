# A short trip left a blind valve open

**Found by** an outside test.

**It showed** as a valve at 60% with no meter, under an outer loop that a trip of 1 s had latched at 0%.

**Cause.** The blind loop looked for tracking, which had ended within its 2 s of grace.

**Fix.** A loop that is latched at its tracked output counts too, until an operator moves the valve.

**Test.** `a_short_trip_that_latches_puts_a_blind_loops_valve_to_rest`, in `crates/control/tests/line`.

**Cost.** None.
