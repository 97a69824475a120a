# A short freeze kills the only gateway

**Found by** a test of the fix.

**How it showed.** With a `one_connection` rack and the spare stopped, a freeze of 1 s left a gap of 3.6 s. With 0.2.0 it was 1.0 s.

**Cause.** The timer of [One account of each device](../decisions/one-account-of-each-device.md), which frees the connection for the partner, is armed whether or not one lives.

**Fix.** None yet, and none was tried. It could be disarmed while the spare is unable, but one that returned during the freeze would then be kept out.

**Test.** `a_short_freeze_kills_the_only_gateway`, which is expected to fail.

**Cost.** None.
