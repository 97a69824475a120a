# A revision rewrote what a point was

**Found by** an outside test, which revised the `initial` of a point that had been written once.

**It showed** as "60 → 85" turning into "85 → 85".

**Cause.** The log has no value for a point that was never written. Each reading filled that in from the present file.

**Fix.** [Records are made once, and fetched](../decisions/records-are-made-once-and-fetched.md).

**Test.** `each_saved_change_keeps_its_one_record_at_every_copy`.
