# The plan hid a rewired pump's trip

**Found by** an outside test.

**It showed** as a running pump that tripped when two coils were exchanged, with no move in the plan.

**Cause.** The trial carried outputs by tag, and the gateway by terminal.

**Fix.** The trial reads back as the gateway does. See [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `a_plan_foresees_the_moves_that_come_of_a_bypass_a_returning_value_new_wiring_and_a_batch`, and `random_edits_of_a_line_at_work_move_just_what_their_plans_say`.

**Cost.** None.
