# A flood lost an alarm

**Found by** an outside test.

**It showed** as a high alarm that was never raised, though its condition held for 4 s in a flood of 4,000.

**Cause.** Waiting alarms shared one timer among 64, and one that rose later was not timed.

**Fix.** [Alarms keep their own time](../decisions/alarms-keep-their-own-time.md).

**Test.** `an_alarm_ends_in_the_same_state_with_a_flood_as_without`, in `crates/control/tests/line`.

**Cost.** See that decision.
