# A restore keeps a later amount

**Found by** a second reading of the tests.

**How it showed.** A backup was taken, someone wrote 310 kg for the next batch, and the backup was restored. It said that nothing differed, and the batch got 310 kg.

**Cause.** A backup leaves out an amount that is its recipe's own, so that a revised recipe wins. A restore looked only at what the backup had.

**Fix.** An amount that the backup lacks is restored to the recipe's present one, and is listed like any other change.

**Test.** `a_restore_takes_back_an_amount_that_was_written_after_its_backup`.
