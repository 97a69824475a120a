# A plain restore lifts a valve's limit

**Found by** an outside test.

**It showed** as a feed that opened to 30% at a plain restore, after an operator had shut it by its loop's `select_low` point.

**Cause.** Of all that a loop reads, only its tracking counted as moving an actuator.

**Fix.** All of `Loop::inputs` counts, so a later kind of input will too. Setpoints are the one exception, since they are what a restore is for.

**Test.** `a_plain_restore_brings_back_a_setpoint_but_not_a_phases_nor_a_loops_other_inputs`, in `crates/baton/tests/commands/restores.rs`.

**Cost.** None.
