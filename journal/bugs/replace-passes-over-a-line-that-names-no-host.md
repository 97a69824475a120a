# `replace` passed over a line that named no host

**Found by** an outside test.

**How it showed.** Two lines shared a machine, and only one named its `host`. `baton replace` by that name succeeded, and left the other's copy on the dead machine.

**Cause.** It had a rule of its own for which nodes are on a machine.

**Fix.** It uses [that of `drain`](a-drain-misses-a-line-with-another-name-for-the-machine.md).

**Test.** The same two.

**Cost.** None.
