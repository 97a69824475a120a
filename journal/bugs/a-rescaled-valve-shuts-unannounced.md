# A rescaled valve shut unannounced

**Found by** an outside test.

**It showed** as a valve that went from 80% to 0 when its `raw` was narrowed, with no move in the plan.

**Cause.** The gateway reads back any output whose channel changes, and the word was no position on the new scale. The plan's trial knew no devices.

**Fix.** The trial reads back the words that the old revision left. See [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `a_plan_foresees_the_moves_that_come_of_a_bypass_a_returning_value_new_wiring_and_a_batch`, and `random_edits_of_a_line_at_work_move_just_what_their_plans_say`.

**Cost.** None.
