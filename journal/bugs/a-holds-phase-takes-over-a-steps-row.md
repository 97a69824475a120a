# A hold's phase took over a step's row

**Found by** an outside test.

**Showed.** A step had the name of a phase for a hold. The complete batch showed the step as held with 79 kg, and the hold's phase with the step's 204.

**Cause.** Rows are known by their names.

**Fix.** Such a phase's row is `NAME.called`, which no step can be.

**Test.** `a_step_keeps_its_row_beside_a_holds_phase_of_its_name_and_loses_a_figure_that_was_not_renewed`.

**Cost.** None.
