# Orders suffer behind a start that waits for a chain of blocks

**Still open, but for the first case.** All come of [the wait for chains](a-start-overtakes-its-permissive.md#chains-of-blocks), which is kept: without it a motor starts that should not.

**Showed.**
- A written interlock in the same batch as such a start stopped its motor after 0.7 s, or 1.8 s with a gateway of the chain away.
- After two such starts, two doses of 1 s that were asked for 1.2 s apart came together, and the second was `refused`.
- A gateway's restart within 0.75 s of the orders dropped 6 starts of 6, where it dropped 1. With `action_deadline_ms = 2500`, so did a restart of all copies: 4 doses of 6, and 1 start.
- Closing a valve by hand waited up to 1.8 s.

**Cause.** Releases go on in the order of their ranks, so all wait for the first, whether or not they have anything to do with it.

**Fix.** A value that sets every interlock that reads it goes ahead, as a stop does. For the rest, a release could pass those that share no block with it. That was not built.

**Test.** `a_written_interlock_does_not_wait_with_a_chained_start_in_its_batch`, and `doses_that_wait_behind_chained_starts_keep_their_distance`, which is expected to fail.
