# A reseed hides a running batch

**Found by** an outside test of the fixes.

**How it showed.** A batch runs on unlisted, and its hold, stop and abort get 409, if the survivor of a reseed had missed its start.

**Cause.** Control's state has the batch, and the log's book has not. Control does not notice a book that is shorter than what it has saved, and the API goes by the book alone.

**Fix.** None yet, and none was tried. Control should enter the batch again, with a declared hole.

**Test.** `a_reseed_hides_a_running_batch`, which is expected to fail.

**Cost.** None.
