# A retried start drops the written amount

**Found by** an outside test.

**How it showed.** The next batch's amount was saved as 20. `baton batch start` was given while the gateway restarted, and the batch ran on the recipe's 10.

**Cause.** The first try wrote the amount again with its start. So it counted as that start's own, and went when the start lapsed.

**Fix.** What a start leaves out is [left to control](a-start-with-a-lot-passes-its-amount.md).

**Test.** `a_start_leaves_the_next_batchs_amount_to_control_and_can_be_repeated_once_that_is_used_up`. It does not restart the gateway.

**Cost.** None.
