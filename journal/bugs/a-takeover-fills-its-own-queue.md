# A takeover fills the queue that it must pass

**Showed.** The drill `deep-queue` failed 5 runs of 36, with gaps of 2.0 to 3.6 s after its last kill. With eight gateways nearly every kill was late.

**Cause.** The takeover's own scans, probes, fences, commands and pieces of state were repeated every 16 ms, and pushed the round trip past 500 ms. Commands were then too old to obey, and the new lease lapsed.

**Fix.** [The same as for a line in which nothing fails](a-line-never-leaves-its-own-queue.md). Besides, a repeated fence draws a report and not a whole scan, the wait for a piece of state doubles while nothing answers,
and a state is no longer sent to the owner of an older fence.

**Test.** `a_takeover_does_not_fill_the_queue_that_it_must_pass`, `short_patience_doubles_while_nothing_answers`, and the drill, which is unchanged.

**Cost.** See the other entry.
