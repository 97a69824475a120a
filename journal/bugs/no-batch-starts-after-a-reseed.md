# No batch starts after a reseed

**Found by** an outside test of the fixes.

**How it showed.** A unit takes no new batch, if the survivor of a reseed had missed a whole batch.

**Cause.** Control awaits the next number by its state, and the API admits only the next by the log's book.

**Fix.** That of [the hidden batch](a-reseed-hides-a-running-batch.md): control enters its last batch again, even if that has ended. Batches before that one are missing from the list, and their numbers are not used again.

**Test.** `a_batch_that_a_survivor_has_missed_is_listed_and_aborted_and_the_next_follows_a_reseed`.

**Cost.** As there.
