# A stalled claimant was left the line for a queue that had gone

**Showed.** Seed 11025407, with the basic hazards. A copy was elected just as a deep queue drained, and then stalled. Output came 0.1 s later than promised.

**Cause.** A voter leaves the line to a silent claimant for one and a half of the round trips that it has named. It had named the queue's 1.26 s, so nobody else stood for 1.2 s, on a network that was healthy again.

**Fix.** No more than 0.5 s of round trip counts. In a queue that still stands a claimant repeats itself that often, and so is heard. A distant one is within that too, since round trips must be under 0.4 s.

**Tests.** That seed, and `a_silent_claimant_is_given_its_round_trip_but_not_that_of_a_deep_queue`.
