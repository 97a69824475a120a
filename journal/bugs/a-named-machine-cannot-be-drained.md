# A machine that a revision named could not be drained

**Found by** an outside test.

**It showed** as a `baton drain` that knew no such machine.

**Cause.** `apply` rewrote `processes.json` only for a change of nodes, and the copies [looked at their first revision](an-added-copy-cannot-be-given-the-line.md).

**Fix.** Every `apply` brings that list up to date.

**Test.** `a_machine_that_a_revision_has_named_can_be_drained`.

**Cost.** None.
