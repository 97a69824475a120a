# A backup held half of a batch

**Showed.** While a client wrote two points together again and again, 4 of 10 backups of the usual line had the two from different batches. The runbook allowed that of "a large line".

**Cause.** A backup was read 2,000 points at a time, and the usual line has twice as many.

**Fix.** It is read 25,000 at a time. A line with more settings than that can still be caught in the middle of a batch, and the runbook says so.

**Test.** `a_backup_has_all_of_a_batch_or_none`.

**Cost.** A backup holds up the copy's other clients once for longer, in place of several times.
