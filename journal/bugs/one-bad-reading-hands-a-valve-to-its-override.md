# One bad reading handed a valve to its override

**Found by** an outside test.

**It showed** as a valve that went from 40% to 2% at half of the override's setpoint, after the owner's meter was bad for half a second.

**Cause.** The override started again, and did so at the valve, not its proportional term away. One whose output stood at its limit also came to rest too near, with no fault at all.

**Fix.** [Why a loop does not listen](../decisions/why-a-loop-does-not-listen.md). Also, an override that is content and does not hold the valve starts with its integral at the valve, and keeps it there even at a limit.

**Test.** `an_override_takes_the_valve_only_at_its_setpoint_however_long_either_loop_was_blind`, in `crates/control/tests/line`.

**Cost.** The override's `.OUT` steps as it starts. The valve does not.
