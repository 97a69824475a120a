# A phase by hand wiped a step's setpoint

**Found by** a tester of the fixes of batches, one of which had caused it.

**Showed.** A complete step's output was the jacket's setpoint, 60 °C. Its phase was run by hand, and the batch cooked on at 0.

**Cause.** Outputs have no loans, so the end of a phase by hand gave them their initial values.

**Fix.** Each output that can move equipment remembers what a complete step has left, and goes back to that. The record has it, so it outlasts a blackout.

**Test.** `a_phase_by_hand_gives_back_the_output_that_a_step_has_left`.

**Cost.** One word of state for each such output.
