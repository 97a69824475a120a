# A backup held half of a batch

**Showed.** While a client wrote two points together again and again, 4 of 10 backups of the usual line had the two from different batches. The runbook allowed that of "a large line".

**Cause.** A backup was read 2,000 points at a time, and the usual line has twice as many.

**Fix.** It is read 75,000 at a time, which is more than a line of the usual size has. A larger one is read until two readings have the same versions, and the command fails if five tries bring none.

**Test.** `a_backup_has_all_of_a_batch_or_none`, `a_line_that_takes_several_requests_is_read_until_two_readings_agree`.

**Cost.** A backup holds up the copy's other clients once for longer, in place of several times.
