# A line's only gateway stays dark if it restarts just as its holder dies

**Showed.** Real processes under load: the holder and the line's one gateway were killed together, and the gateway was started again at once, on its own disk. Two copies of three served throughout, but it took no command until the dead one was back.

**Cause.** It comes of [the wait that keeps an epoch from falling after a token](an-epoch-falls-after-a-token.md). Only the holder can show, by a round trip on its own clock, that the gateway had no time to take a token. A standby knows only when the gateway's reports arrived, and they can be late.

**Fix.** None yet, and none was tried. It is in the README's known issues: bring the copy back, or run `baton arbiter admit`. The wait stays, since a falling epoch is the worse bug.
Two ways are open, and each needs the `vouching` model first. Standbys could probe the gateways all the time, and so have round trips of their own. Or the gateway could note each new lease with the host's boot id and clock, and vouch for itself when only its process has restarted.

**Test.** `a_majority_drives_a_lone_gateway_that_restarts_at_once_as_its_holder_dies` is expected to fail.

**Cost.** None.
