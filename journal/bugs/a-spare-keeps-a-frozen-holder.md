# A spare kept a holder whose clock stood still

**Found by** the simulator: seed 10681.

**How it showed.** A holder's clock stopped while it ran on. Its lease expired at the pair's writer, and no other copy was elected in the 13 s that were left. The holder was also cut off from the log, and was sending only holds.

**Cause.** A heartbeat needs a lease only once in an epoch. The holder went on answering the spare's scans, so the spare reported that it was served, and only the writer complained. That is read from the code and from the effect of the fix; the election itself was not traced.

**Fix.** A heartbeat counts as service only if its sender's clock has moved since the last. On that seed another copy is now elected 1.1 s after the clock stops.

**Test.** `a_spare_does_not_keep_a_holder_in_office_whose_clock_stands_still` runs the seed. Two plain stories of a frozen holder, with and without the cut, passed even before the fix, and were not kept. So the test will lose its force when the seed's story moves.
