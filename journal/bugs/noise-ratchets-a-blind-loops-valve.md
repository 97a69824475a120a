# Noise ratcheted a blind loop's valve

**Found by** an outside test.

**It showed** as a valve that went from 30% to over 45% in 45 s with no meter, though its override was never near its limit.

**Cause.** The fix of [a-blind-loop-defeats-its-guards](a-blind-loop-defeats-its-guards.md) took the limited output for the held one. An override waits beside the valve, so each peak of noise added to the last.

**Fix.** The held output is kept apart, and limited anew in each cycle. The valve thus goes back to it when the override lets go, and no further.

**Test.** `an_overrides_noise_does_not_ratchet_a_blind_loops_valve`, in `crates/control/tests/line`.

**Cost.** A word for each loop with a selector.
