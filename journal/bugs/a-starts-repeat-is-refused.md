# A start's repeat is refused

**Found by** an outside test.

**How it showed.** A start that took an amount from the next batch's point was repeated, and got 409.

**Cause.** The repeat read the amounts again after the start had used them up, and so passed for another start.

**Fix.** What a start leaves out is [left to control](a-start-with-a-lot-passes-its-amount.md). It matches a batch if that was given the same amounts and no others, which the log remembers.

**Test.** `a_start_leaves_the_next_batchs_amount_to_control_and_can_be_repeated_once_that_is_used_up`.

**Cost.** None.
