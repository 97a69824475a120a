# The record lacked the outputs of a hold's phase

**Found by** a developer, in a generated story's record.

**Showed.** The lines of a phase with `on` had none of its outputs.

**Cause.** Only a step's first line noted its phase's shape, so any other phase passed for reshaped.

**Fix.** Every start of a phase notes it.

**Test.** `the_record_has_the_outputs_of_a_phase_that_a_hold_calls`.

**Cost.** None.
