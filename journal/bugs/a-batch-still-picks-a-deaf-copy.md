# A batch can still be started at a copy that does not hear its gateway

**Open.**

**Found by** an outside test of [an earlier fix](a-batch-picks-a-copy-that-hears-no-gateway.md), which was incomplete.

**How it showed.** Another unit's gateway was off, and one standby did not hear the batch's gateway either. 7 of 15 runs of `baton batch start` started nothing. With the other gateway on, none of 20 failed.

**Cause.** `choose_copy` asks only whether a copy's `waiting` is empty. With a gateway off none is, so the deaf copy ties with the rest, and wins if it answers first. It cannot date the start, so control lets that lapse.

**Fix.** None was tried, since it was found as the release's code was frozen. The command could prefer a copy that hears the batch's gateway. Meanwhile, start the batch again.

**Test.** `a_batch_is_started_at_a_copy_that_hears_its_gateway_though_none_is_well`, which is expected to fail. A relay gives the copies' statuses, and refuses the start at the deaf ones.
