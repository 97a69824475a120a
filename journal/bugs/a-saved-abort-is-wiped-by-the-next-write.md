# A saved abort is wiped by the next write

**Found by** an outside test, on real processes.

**How it showed.** An OPC UA client pulsed `.ABORT` as a push button does. The feed stayed open in 4 or 5 tries of 5.

**Cause.** A step saw only the last write, which was 0.

**Fix.** It is shown each write, as in [the next batch's amount](a-batch-takes-the-next-batchs-amount.md).

**What would not do.** A mark like a motor's `.HELD` would also outlast a snapshot, but is a new point, which nodes of two releases would not agree on.

**Test.** `a_halt_counts_in_the_cycle_of_the_start_and_though_the_next_write_wipes_it`.

**Cost.** None.
