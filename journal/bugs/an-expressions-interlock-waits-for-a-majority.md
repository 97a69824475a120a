# An expression's interlock waits for a majority

**Found by** an outside test.

**How it showed.** No write could be saved. One that set the interlock `ESD * 2 > 50` got its 503, and the pump ran on. With `ESD > 25` it stopped.

**Cause.** No value of an expression's operand counted as a halt.

**Fix.** A condition's expression that has one point is worked out for the written value, and is then treated as a plain comparison is: it halts, pins and lifts alike. A value that makes it bad counts as setting it.

**Test.** `a_value_that_sets_an_interlocks_expression_is_a_halt_and_one_that_does_not_is_none`, in `unsaved_halts.rs`.

**Cost.** A write that clears such a condition needs witnesses, as for a plain one. The point's pin changes the state's layout, so the fix begins when the upgrade from 0.2.0 is finished.

**Still open.** An expression of several points, such as `ESD > LT`. That is `an-interlock-on-several-points-waits`, and `a_value_that_sets_an_interlock_on_several_points_is_a_halt` is expected to fail.
Whether a value halts then depends on readings that a cut-off copy may lack, and changes from cycle to cycle. Two ways were weighed, and neither was built:

- The copy judges by its own readings. With an old one, it would carry out an unsaved write that lifts the interlock.
- The holder judges in its step. Pins, spent keys and witnesses all ask the value alone whether it halts, so each would need another rule, and every write of every operand would need witnesses.
