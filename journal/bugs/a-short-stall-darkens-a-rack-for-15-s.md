# A short stall darkens a rack for 15 s

**Found by** an outside test of [the accounts](../decisions/one-account-of-each-device.md).

**How it showed.** A `one_connection` rack stalled for 0.3 s while the spare's link to it was broken. It had no command for 15.7 s. With 0.2.0 that was 0.45 s.

**Cause.** The old writer had left the connection, so nothing could show that its failure was over. That counted for 15 s, and the two accounts tied. After a long outage the wait could be 16 minutes.

**Fix.** While the writer states that it has lost such a device, and every other unit at its address, a spare that lost it too tries it at every third scan. At its first whole poll it hangs up, and its failure stops counting, as at any other device.
The holder then switches at once. With no word from the writer, as on protocol 14, the wait begins at 1 s.

**What was not built.** One early switch back mends only a stall of under a second. A spare that tries before the writer has failed is quicker, but one whose link is half broken could keep a sound writer out, since their scans are in step.

**Test.** `a_rack_with_one_connection_is_commanded_soon_after_a_stall_though_the_spare_cannot_reach_it`, `a_spare_tries_the_only_connection_while_it_is_told_to_and_proves_it_by_every_read`, and the model `accounts`.

**Cost.** The gap is about 1.3 s, since a new writer allows the old one 0.95 s to hang up before it calls the device lost.
