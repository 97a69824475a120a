# A resting analyser slowed a ramp

**Found by** an outside tester, by reading.

**It showed** as a setpoint that had hardly moved after a minute, in or above a loop whose analyser has no value between samples.

**Cause.** A ramp advanced only in cycles with a reading, and the loop above took each wait of over 2 s for a restart.

**Fix.** A loop's stance says that it awaits a sample. Those above stay in step, and all ramps go on.

**Test.** `an_analyser_that_rests_between_samples_delays_no_ramp`, in `crates/control/tests/line`.

**Cost.** None. The loops above still integrate only while there is a reading, so a dead analyser winds nothing up.
