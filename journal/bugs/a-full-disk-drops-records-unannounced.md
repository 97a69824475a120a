# A full disk dropped records, and nothing said so

**Found by** an outside test, which filled the disk of `changes/` for 40 s while only alarms happened.

**It showed** as a `healthy` line, one of whose copies lacked half of its records.

**Cause.** The archive dropped its errors. Only the file of requests reported any, and no request came.

**Fix.** Records wait in memory, up to 16 MiB, and the rest are fetched afterwards. Meanwhile the line is `degraded`, with an alarm. [Records are made once, and fetched](../decisions/records-are-made-once-and-fetched.md).

**Test.** `each_saved_change_keeps_its_one_record_at_every_copy`, and `records_wait_for_a_disk_that_takes_none`.
