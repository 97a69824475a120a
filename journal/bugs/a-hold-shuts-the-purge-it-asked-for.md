# A hold shuts the purge it asked for

**Found by** an outside test, on real processes.

**How it showed.** A hold asked for a purge of 5, at which the step also ran. The loop was shut.

**Cause.** A setpoint was the hold's own only if its value differed from the work's.

**Fix.** A scan notes which statement has assigned to each external. A setpoint from another statement is the hold's own. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_setpoint_is_an_aborts_own_only_if_its_state_has_chosen_it`.

**Cost.** None.
