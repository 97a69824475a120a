# A dead analyser turned a ramp into a step

**Found by** an outside test.

**It showed** as a valve that jumped 52 points when its analyser came back after 25 s.

**Cause.** The fix of [a-resting-analyser-slows-a-ramp](a-resting-analyser-slows-a-ramp.md) ramped for as long as there was no reading, while the output held.

**Fix.** A sampled loop measures its analyser's period, and ramps stop after two. One late sample does not change the period. No fixed bound would do, since periods run from seconds to hours.
To restart the loop as well failed: the next sample must count, however late it is.

**Test.** `a_dead_analyser_stops_a_ramp`, in `crates/control/tests/line`.

**Cost.** Four words for each sampled loop. A ramp waits through the first rest after a blackout.
