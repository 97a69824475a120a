# A change that waited for a new copy was called applied

**Found by.** An outside test of changes to a running plant.

**Showed.** `apply --no-wait --json` said `"applied": true` and revision 5, while the line ran revision 2.

**Cause.** The report gave the plan's number, and whether it was a dry run.

**Fix.** It gives the revision that each line has reached, and whether that `finished` its change.

**Test.** `a_change_that_is_half_made_is_neither_applied_nor_healthy_until_it_is_run_again`.

**Cost.** None.
