# A flood of alarms lost its records

**Found by** an outside test, in which one cause raised 1,500 alarms.

**It showed** as hundreds of raisings and clearings with no record.

**Cause.** The archive copied a ring of 500 once a second. And the holder reused a slot whose entry had yet to be saved.

**Fix.** [Records are made once, and fetched](../decisions/records-are-made-once-and-fetched.md).

**Test.** `each_saved_change_keeps_its_one_record_at_every_copy`.
