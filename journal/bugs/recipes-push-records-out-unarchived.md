# Recipes pushed records out before they were archived

**Found by** an outside test, which wrote 40 recipes of 100 points in a row.

**It showed** as a third of them with no record at any copy. An operator's write just before had none either.

**Cause.** The archive copied a ledger of 48 KiB once a second.

**Fix.** [Records are made once, and fetched](../decisions/records-are-made-once-and-fetched.md).

**Test.** `each_saved_change_keeps_its_one_record_at_every_copy`, and `every_copy_is_handed_each_record_of_a_burst_that_overflows_the_ledger`.
