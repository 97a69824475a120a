# A failed probe leaves the kettle hot

**Found by** an outside test, on real processes.

**How it showed.** The example's pH probe failed while acid went in. The resin stayed at 90 °C, even after an abort.

**Cause.** A phase that lacked any input ran no logic at all, so nothing lowered the setpoint.

**Fix.** Such logic is tried with three stand-ins for the reading, and gives the setpoints on which all agree. Any other loop that it steers rests. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** To put `GOOD(PH)` in the example would have mended one phase, and no user's.

**Test.** `a_hold_that_cannot_run_gives_its_setpoint_or_else_rests_the_loop_until_the_resume`.

**Cost.** None.
