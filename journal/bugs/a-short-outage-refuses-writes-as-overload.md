# A short outage refuses writes as overload

**Found by** an outside test of [the fix for overload](writes-collapse-under-overload.md), which caused it.

**It showed** as 429 for 13 of 60 light, steady writes around an outage of 1.1 s. All had time to be saved. With no majority at all, some got 429 in place of 503.

**Cause.** A waiting write's time was foretold from the oldest one under way, whose age was the outage's.

**Fix.** Only time in which writes were being saved counts. After 0.6 s without one, the count begins again with the next, and nothing is refused meanwhile.
To go by the last write that was saved would not do, since the first after an outage is as old as the outage.

**Test.** `a_short_outage_is_not_taken_for_overload`, in `checks/sim/tests/simulation/stories/write_bursts.rs`.

**Cost.** A link so slow that it saves under two writes a second fails its surplus with 503, as in 0.2.0.
