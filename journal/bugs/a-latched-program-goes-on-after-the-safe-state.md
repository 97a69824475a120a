# A latched program goes on after the safe state

**Found by** an outside test, on real processes.

**How it showed.** A valve followed an output of a program with `latch`. After the safe state it opened again by itself.

**Cause.** The list of what a program moves had no followers.

**Fix.** Programs and batches take that list from one place, which follows points through calculations and loops. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_program_that_latches_waits_after_the_safe_state_of_a_valve_that_follows_it`.

**Cost.** None.
