# The plan overlooked a returning value

**Found by** an outside test.

**It showed** as a valve that opened to 60% when its unit was put back, with no move in the plan.

**Cause.** The trial was not given the saved values of points that come back.

**Fix.** It is. See [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `a_plan_foresees_the_moves_that_come_of_a_bypass_a_returning_value_new_wiring_and_a_batch`, and `random_edits_of_a_line_at_work_move_just_what_their_plans_say`.

**Cost.** None.
