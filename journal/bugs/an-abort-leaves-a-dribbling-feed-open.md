# An abort leaves a dribbling feed open

**Found by** an outside test, on real processes.

**How it showed.** A setpoint was worked out in every state, from a total that grew only in `Running`. The aborted batch went on feeding: 262 kg of 100.

**Cause.** The trial as `Running` added a cycle to the total. The same statement then gave another value, which passed for the abort's own.

**Fix.** The abort's logic is tried again on the variables which that trial has left, and the difference must still be there. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** To compare statements alone: `SEL(State = Running, 25.0, 90.0)` would no longer cool.

**Test.** `a_setpoint_is_an_aborts_own_only_if_its_state_has_chosen_it`.

**Cost.** One more trial scan in a hold, within the phase's budget.
