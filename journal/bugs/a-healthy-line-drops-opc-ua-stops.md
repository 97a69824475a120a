# A healthy line drops OPC UA stops

**Found by** an outside test.

**How it showed.** The copies were 10 ms apart. SCADA stopped 150 pumps with one write each, and 73 to 94 ran on.

**Cause.** The log took one write of a stream in each round trip. The adapter let a token have 16 at the copy, and gave up on those that had found no place by their deadline.

**Fix.** A stream's writes are all proposed at once. Each names the one before it, and waits for that at the leader. A write that finds none of the adapter's 64 places in a third of its time goes without one. See [the decision](../decisions/a-write-is-dated-once.md).

**Test.** `a_long_row_on_a_slow_and_lossy_network_is_saved_whole_and_in_order` in the simulator, whose earlier rows all ran on a quick network, and `every_stop_of_a_long_row_reaches_the_copy_while_none_is_answered`.

**Cost.** A few bytes in each proposal of a row.
