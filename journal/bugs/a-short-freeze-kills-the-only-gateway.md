# A short freeze kills the only gateway

**Found by** an outside test of [the accounts](../decisions/one-account-of-each-device.md).

**How it showed.** With a `one_connection` rack and the spare stopped, a freeze of 1 s left a gap of 3.6 s. With 0.2.0 it was 1.0 s.

**Cause.** The timer that frees the connection for the partner was armed whether or not one could use it.

**Fix.** While the holder calls the spare unable, the timer is longer by twice `hold_ms`, by when the watchdogs have tripped anyway. A spare that is only worse at some device does take over from a frozen writer, so for that the timer stays short.

**What was not built.** With no timer at all, a spare that came back during the freeze would be kept out for good.

**Test.** `a_frozen_writer_is_killed_only_for_a_spare_that_could_take_over`.

**Cost.** A spare that comes back during the freeze waits up to 6.75 s for the connection.
