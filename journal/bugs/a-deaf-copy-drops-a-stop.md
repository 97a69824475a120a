# A deaf copy drops a stop

**Open.** Test: `a_stop_at_a_copy_that_hears_nobody_is_carried_out` in `stops_on_two_roads`, which is expected to fail.

**Found by** an outside test.

**How it shows.** A copy stops receiving, and all that it sends arrives. A stop that is given there gets a plain 503, and the pump runs on.

**Cause.** A stop must [echo a stamp of the holder's](../decisions/a-stop-has-one-identity.md), which proves that it is not past its deadline.

**Why it is not fixed.** To the holder, a deaf copy looks the same as one whose messages the network holds up by some seconds. If it takes the first one's stops, it takes the second one's after their deadlines, and over their clients' later writes.

Two partial cures were worked out on paper, and not built:

- The copy could echo the last stamp that it had. Clocks may be 10% wrong, so that proves nothing after a few seconds of deafness.
- A stop with no deadline could count if its point has had no write since that stamp. It would still be dropped for any machine that was started meanwhile, and a holder that is cut off from the log would undo later writes.
