# Orders suffer behind a start that waits for a chain of blocks

All came of the first form of [the wait for chains](a-start-overtakes-its-permissive.md#chains-of-blocks).

**Showed.**
- A written interlock in the same batch as such a start stopped its motor after 0.7 s, or 1.8 s with a gateway of the chain away.
- After two such starts, two doses of 1 s that were asked for 1.2 s apart came together, and the second was `refused`.
- A gateway's restart within 0.75 s of the orders dropped 6 starts of 6, where it dropped 1. With `action_deadline_ms = 2500`, so did a restart of all copies: 4 doses of 6, and 1 start.
- Closing a valve by hand waited up to 1.8 s.

**Cause.** Such a start waited a step for each link, even if nothing was happening in its chain. And releases went on in the order of their ranks, so all waited for the first.

**Fix.** A start waits only while its chain is moving. A later release waits behind it only if it is for the same block, or reads that by way of any links.
The plain settings of its batch go on once it has had its look, so only a release is ever passed. A value that sets every interlock that reads it goes ahead even of that, as a stop does.

A value that only repeats the one in use does not count as a write to the chain. Otherwise a client that repeats its commands to a circle of motors would fill the queue faster than it drains.

**Test.** `a_written_interlock_does_not_wait_with_a_chained_start_in_its_batch`, `doses_that_wait_behind_chained_starts_keep_their_distance`, and `stories/overtaking/chains.rs`.

To find the chains of 2,000 densely linked motors also took a starting copy 2 to 3 s. Each block's search now stops at blocks whose chains are known: with 60 links each, a simulated copy's whole start takes 0.08 s.

**Cost.** A start that does not read an earlier one's motor can be carried out before it, if that one has to wait for its chain.
