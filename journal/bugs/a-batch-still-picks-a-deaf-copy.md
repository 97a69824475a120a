# A batch was still started at a copy that did not hear its gateway

**Found by** an outside test of [an earlier fix](a-batch-picks-a-copy-that-hears-no-gateway.md), which was incomplete.

**How it showed.** Another unit's gateway was off, and one standby did not hear the batch's gateway either. 7 of 15 runs of `baton batch start` started nothing. With the other gateway on, none of 20 failed.

**Cause.** `choose_copy` asks only whether a copy's `waiting` is empty. With a gateway off none is, so the deaf copy tied with the rest, and won if it answered first. It cannot date the start, so control lets that lapse.

**Fix.** Unless the chosen copy is well, an order that can lapse goes to the one that hears most gateways. Two copies can each miss another gateway, so a start or a resume that has lapsed is also repeated at the next copy, and not at the same one.

**Test.** `a_batch_is_started_at_a_copy_that_hears_its_gateway_though_none_is_well`. A relay gives the copies' statuses, and refuses the start at the deaf ones.

**Cost.** While a copy is frozen, such an order waits 1.5 s for its status. A hold, a stop or an abort does not.
