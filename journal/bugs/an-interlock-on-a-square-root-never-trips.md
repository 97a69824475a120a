# An interlock on a square root never trips

**Found by** an outside test.

**How it showed.** With the interlock `10 * SQRT(DP) < LOW` and `DP` at -0.02, the pump ran dry with no trip and no alarm.

**Cause.** Only an expression's last result was looked at. A comparison, `MIN`, `MAX`, a power and a conversion to a whole number each turned what is not a number into something ordinary.

**Fix.** Whatever gives a real passes it on, and whatever gives another type stops there. An expression is then bad. A program faults, as it does on a division of reals by zero, since its `BOOL` would otherwise be a good `FALSE` for an interlock to read. `X <> X` still asks. Marking only expressions was the smaller change, but left the same dry pump one line of Structured Text away.

**Test.** `an_expression_is_bad_if_any_step_is_not_a_number` and `a_program_faults_before_it_decides_on_what_is_not_a_number`. They replace two claims that asserted the old results.

**Cost.** A program that compared such a value now faults. It needs `SQRT(MAX(DP, 0.0))`.
