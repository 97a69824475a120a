# A dose completes on a NaN setpoint

**Found by** an outside test, on real processes.

**How it showed.** A setpoint came from the square root of -0.02. The batch was complete with 0 kg of 100.

**Cause.** The assignment was dropped in silence.

**Fix.** Such a scan of the work counts as one with a bad reading, so the batch holds and names the variable. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_timed_dose_holds_if_its_loop_does_not_control`.

**Cost.** None.
