# A flood hid a new raising and a bad sensor

**Found by** an outside test.

**It showed** as two alarms that never asked for attention in a flood. One's cause went and returned, and the other's sensor was bad for 4 s.

**Cause.** A waiting alarm was watched only if it was clear and had a good reading.

**Fix.** [Alarms keep their own time](../decisions/alarms-keep-their-own-time.md).

**Test.** `an_alarm_ends_in_the_same_state_with_a_flood_as_without`, in `crates/control/tests/line`.

**Cost.** See that decision.
