# A hold just after the start is dropped

**Found by** an outside test, on real processes.

**How it showed.** A start and a hold were saved within one cycle, and the batch ran to its end.

**Cause.** A step took one order, and a hold counts only in the step that brings it.

**Fix.** After a start, the same step takes the other orders.

**Test.** `a_halt_counts_in_the_cycle_of_the_start_and_though_the_next_write_wipes_it`.

**Cost.** None.
