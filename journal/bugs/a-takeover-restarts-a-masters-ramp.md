# A takeover restarted a master's ramp

**Found by** an outside test.

**It showed** as a valve that went from 40% to 80% when the holder died, with the follower behind another gateway.

**Cause.** The first step had no young `.ACTUAL` of the follower. One scan in which nobody listened put the master out of step, so its ramp began again from the measurement, and the proportional term counted twice.

**Fix.** [Why a loop does not listen](../decisions/why-a-loop-does-not-listen.md).

**Test.** `a_master_that_briefly_cannot_hear_its_follower_goes_on`, in `crates/control/tests/line`.

**Cost.** See that decision.
