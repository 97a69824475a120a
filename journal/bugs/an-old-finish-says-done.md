# The old release's `upgrade finish` finished nothing, and succeeded

**Found by.** An outside test of the operator's commands.

**Showed.** It exited with 0, and the line was still `ready`.

**Cause.** It compared the line only with its own protocol.

**Fix.** It fails if any node speaks a later one that the line does not use yet.

**Test.** `a_program_older_than_the_nodes_cannot_finish_their_upgrade`.

**Cost.** None.
