# A saved interlock is wiped by the next write

**Found by** an outside test.

**How it showed.** A written interlock was set, and cleared as soon as that was saved. The pump ran on.

**Cause.** A step takes all new writes before any block runs.

**Fix.** None yet, and none was tried.

**Test.** `a_saved_interlock_is_wiped_by_the_next_write`, which is expected to fail.

**Cost.** None.
