# Tracking slammed a resting analyser's valve

**Found by** an outside test.

**It showed** as a valve that shut when the loop above tracked to 50%, where it already stood.

**Cause.** A rest between samples was taken for blindness.

**Fix.** The loop is blind only once [its sample is overdue](a-dead-analyser-turns-a-ramp-into-a-step.md), or while it knows no period.

**Test.** `tracking_tells_a_resting_analyser_from_a_dead_one`, in `crates/control/tests/line`.

**Cost.** Tracking above a resting analyser acts only at its next reading. What cannot wait belongs in the `track` of the loop that has the valve.
