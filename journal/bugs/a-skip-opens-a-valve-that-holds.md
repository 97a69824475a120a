# A skip opened a valve that holds

**Found by** a tester of the fixes of batches, one of which had caused it.

**Showed.** A step that tempered to 30 °C was skipped. Its valve had `safe = "hold"`, and went from 0 to 100% for the file's setpoint of 80.

**Cause.** The skip put the setpoint to rest, and counted on the valve's being withheld. One with no safe state cannot be.

**Fix.** A point that can move such a valve has no value at rest, as was already so at a start. A motor is still told to stop.

**Test.** `a_skip_leaves_the_setpoint_of_a_valve_that_cannot_be_withheld`.

**Cost.** Its loop goes on at the skipped step's setpoint, as in 0.4.0. The record still lists the valve as withheld.
