# No batch starts after a reseed

**Found by** an outside test of the fixes.

**How it showed.** A unit takes no new batch, if the survivor of a reseed had missed a whole batch.

**Cause.** Control awaits the next number by its state, and the API admits only the next by the log's book.

**Fix.** None yet, and none was tried. It has the cause of [the hidden batch](a-reseed-hides-a-running-batch.md).

**Test.** `no_batch_starts_after_a_reseed`, which is expected to fail.

**Cost.** None.
