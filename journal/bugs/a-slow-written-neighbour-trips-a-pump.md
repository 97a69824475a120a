# A slow written neighbour trips a pump

**Found by** an outside test.

**How it showed.** A neighbour that answers in 160 ms starved an accepted watchdog of 1 s for 1.14 s.

**Cause.** The check counts one timeout for each neighbour, but that goes ahead of every request between two heartbeats.

**Fix.** None yet, and none was tried.

**Test.** `a_slow_written_neighbour_trips_a_pump`, which is expected to fail.

**Cost.** None.
