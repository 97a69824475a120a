# A plain restore heats a held kettle

**Found by** an outside test.

**It showed** in the resin kettle. A backup from a batch's hot step had the setpoint of 90 °C. A plain restore wrote that, and a held kettle went from 25 to 90 °C.

**Cause.** A restore left out what programs and phases read, but not what they assign to. Such a value was a batch's of that moment, and no person's choice.

**Fix.** `Line::points_that_steer_programs` has both.

**Test.** `a_plain_restore_brings_back_a_setpoint_but_not_a_phases_nor_a_loops_other_inputs`, in `crates/baton/tests/commands/restores.rs`.

**Cost.** A setpoint that any phase assigns to comes back only with `--with-modes`.
