# A restart drops a saved move

**Found by** an outside test. It is still open.

**Showed.** A valve at 80% was shut by hand, and the write was saved. Its gateway had no partner, and was down at that moment or was killed within a cycle. It was back in 2 s, and the valve stayed at 80%, with `.MAN` at 0 and no alarm, in 9 rounds of 10.

**Cause.** An order is dated on its gateway's clock, which a restart ends. So this one is late, and a late `.MAN` moves nothing. The guide says so, but it also says that a move toward the safe state waits for a device for good.

**Why it is not fixed.** A late move toward safe could count, as a late stop does. But control cannot date it, so it might be from before the loop last latched, or from before a token. Whether such a value can be an old one that comes again has not been checked.

**Test.** `so_does_one_that_is_saved_as_its_gateway_restarts`.
