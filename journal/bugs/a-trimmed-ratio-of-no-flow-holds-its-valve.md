# A trimmed ratio of no flow held its valve

**Found by** an outside tester, from reading.

**It showed** in a test as a valve that stayed at 40% after a blackout, though the wild flow had stopped.

**Cause.** The master finds its output by dividing its follower's setpoint by the wild flow. With no flow it found none, and a follower without a setpoint holds.

**Fix.** Any output then asks for no flow, so the master starts from its least.

**Test.** `a_trimmed_ratio_that_starts_with_no_wild_flow_shuts_its_valve`, in `crates/control/tests/line`.

**Cost.** None.
