# Each new holder waits for a token afresh

**Showed.** Seed 1008. After a blackout one gateway stayed off, so the others had to wait out a lease, in case there had been a token. The copies restarted once more, and on a congested network the line then changed hands three times.
Output came 0.2 s after its 2 s, though the gateways had by then waited for over 5 s.

**Cause.** The wait is timed on a copy's clock, and each copy's count began from nothing.

**Fix.** A new holder goes on from the last one's count, if its lease quotes a stamp from after that count was made, so that the two times cannot overlap.

**Test.** `a_new_holder_goes_on_from_the_last_ones_count_unless_their_times_may_overlap`, and the rule `CountsFollowEachOther` in the `handback` model.

**Cost.** None.
