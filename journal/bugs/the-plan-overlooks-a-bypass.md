# The plan overlooked a bypass

**Found by** an outside test.

**It showed** as a pump that a tightened interlock tripped, with no move in the plan.

**Cause.** The trial had no forces, so the bypassed interlock tripped the pump on both of its sides.

**Fix.** The trial starts from the holder's state. See [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `a_plan_foresees_the_moves_that_come_of_a_bypass_a_returning_value_new_wiring_and_a_batch`, and `random_edits_of_a_line_at_work_move_just_what_their_plans_say`.

**Cost.** One more request for each plan.
