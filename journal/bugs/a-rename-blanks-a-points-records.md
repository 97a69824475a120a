# A rename blanked a point's records

**Found by** an outside test, which renamed a point that had been written.

**It showed** as writes with no point and no values.

**Cause.** Each reading named registers by the present catalog, and preferred the result to the archive's.

**Fix.** [Records are made once, and fetched](../decisions/records-are-made-once-and-fetched.md).

**Test.** `each_saved_change_keeps_its_one_record_at_every_copy`.
