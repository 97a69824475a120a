# Many kettles lost an ended batch, and their lots

**Found by** an outside test.

**Showed.** With 22 full records on a line, a batch that was followed at once by the next was gone from every copy. Lots and signatures vanished too, so that a start that had been carried out was called refused.

**Cause.** Above 1 MiB for all books, the log dropped any line that was not in use, whether or not an archive had it.

**Fix.** No line is dropped to make room: see [a batch leaves the log when it is archived](../decisions/a-batch-leaves-the-log-when-archived.md).

**Test.** `a_record_of_batches_loses_only_the_spare_lines_that_are_given_up`, in place of a test that expected the loss, and `a_heavy_batch_leaves_the_log_once_it_is_archived_and_keeps_its_lot`.

**Cost.** The log's state grows with the units, by up to about 100 kB for each.
