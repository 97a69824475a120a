# Each new holder waits for a token afresh

**Showed.** Seed 1008. After a blackout one gateway stayed off, so the others had to wait out a lease, in case there had been a token. The copies restarted once more, and on a congested network the line then changed hands three times.
Output came 0.2 s after its 2 s, though the gateways had by then waited for over 5 s.

**Cause.** The wait is timed on a copy's clock, and each copy's count began from nothing.

**Fix.** At first a new holder went on from the last one's count. Now every copy [counts from when it heard the gateway](a-gateway-waits-out-a-lease-for-nothing.md), whether it holds the line or not, so there is no count to hand on.

**Test.** The seed, and `output_is_in_time_on_a_slow_network_if_a_survivor_dies_as_the_majority_elects_it`.

**Cost.** None.
