# An abandoned change waits for its newcomer

**Found by** an outside test.

**How it showed.** `apply` was interrupted just after it had admitted a copy. Applying the earlier file removed that copy, and then waited ten minutes for it to start.

**Cause.** The second command listed the newcomer as it caught up, and at its end waited for every node that it had listed.

**Fix.** It waits only for those that are still members.

**Test.** `a_change_that_is_taken_back_does_not_wait_for_its_newcomer`.

**Cost.** None.
