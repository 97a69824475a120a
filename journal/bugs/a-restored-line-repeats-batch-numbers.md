# A restored line repeats batch numbers

**Found by** an outside test.

**How it showed.** A line that was made afresh from its backup called its next batch number 1 again. A batch has no other name.

**Cause.** The number comes from the unit's record, and a backup has only points.

**Fix.** A backup has each unit's last number, which `init` saves in `UNIT-BATCH.EARLIER`. That counts until the unit's first batch. Seeding the record itself would have meant inventing a batch.

**Test.** `a_batch_gets_its_recipes_amount_or_its_own_by_any_route_and_numbers_go_on_after_a_backup`.

**What remains.** Batches that were made after the backup are unknown to it. The runbook says to raise the number by hand.
