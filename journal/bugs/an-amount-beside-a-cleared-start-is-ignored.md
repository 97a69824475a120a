# An amount beside a cleared start is ignored

**Found by** an outside test.

**How it showed.** One write had an amount and `START=0`. The next start through `/v1/batches` ran on the recipe's amount.

**Cause.** The copy took any amount with the version of `.START` for a start's own. Control excepts 0.

**Fix.** What a start leaves out is [left to control](a-start-with-a-lot-passes-its-amount.md), and the list of recipes excepts 0 too.

**Test.** `a_start_leaves_the_next_batchs_amount_to_control_and_can_be_repeated_once_that_is_used_up`.

**Cost.** None.
