# A pump outlives its aborted phase

**Found by** an outside test, on real processes.

**How it showed.** A phase assigned to its pump in every state. After an abort the pump ran on: 410 kg of 300.

**Cause.** A motor was stopped only by a scan that did not assign to it, and an aborted phase has no more scans.

**Fix.** A phase that has ended owns nothing. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `what_a_phase_keeps_going_in_every_state_outlasts_a_hold_but_no_abort`.

**Cost.** None.
