# A rollback of a claim undoes an earlier edit

**Found by** an outside test.

**How it showed.** An `apply` was cut short after its claim. `rollback` then took back the edit before, and a valve went from 20 to 80%.

**Cause.** A claim's deed names the text before the last edit as the one that it replaces.

**Fix.** While a claim stands, a rollback applies the running files, which gives it up.

**Test.** `a_rollback_of_a_claim_gives_that_up_and_takes_back_no_edit`.

**Cost.** None.
