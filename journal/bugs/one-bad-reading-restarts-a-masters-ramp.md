# One bad reading restarted a master's ramp

**Found by** an outside test.

**It showed** as a valve that went from 40% to 80% after the follower's meter was bad for half a second.

**Cause.** One scan in which nobody listened put the master out of step, so its ramp began again from the measurement, and the proportional term counted twice.

**Fix.** [Why a loop does not listen](../decisions/why-a-loop-does-not-listen.md).

**Test.** `a_short_fault_below_a_master_leaves_its_ramp_alone`, in `crates/control/tests/line`.

**Cost.** See that decision.
