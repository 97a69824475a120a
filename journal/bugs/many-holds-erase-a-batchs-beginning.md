# Many holds erased a batch's beginning

**Found by** an outside test.

**Showed.** After 100 holds of six steps, the kept record had no beginning and no lot, and blamed a reseed.

**Cause.** At 256 KiB a book dropped even the lines that were in use.

**Fix.** No line is dropped to make room: see [a batch leaves the log when it is archived](../decisions/a-batch-leaves-the-log-when-archived.md). From 512 KiB on, a held batch can only be ended.

**Test.** `a_batch_whose_record_is_full_can_only_be_ended`.

**Cost.** A batch of some thousand ordinary holds cannot be resumed.
