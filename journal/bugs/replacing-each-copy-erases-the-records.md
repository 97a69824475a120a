# Replacing each copy erased the records

**Found by** an outside test, which followed the runbook for each host in turn.

**It showed** as a saved setpoint with no record, and `incomplete: false`.

**Cause.** Nothing fetched an archive.

**Fix.** [Records are made once, and fetched](../decisions/records-are-made-once-and-fetched.md).

**Test.** `each_saved_change_keeps_its_one_record_at_every_copy`. An older test asserted that a new copy *lacked* such a record, and now asserts that it has it.
