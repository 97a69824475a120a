# A proportional override keeps its valve shut

**Found by** an outside test, on real processes.

**How it showed.** A `select_low` loop with no integral action never let its valve open, at 0 bar of 6.

**Cause.** It took a bias that matched the shut valve, and only integral action ever moved that.

**Fix.** Its bias starts at the valve's position, and glides after that while it is passed over or its measurement has not reached its setpoint.

**What would not do.** To follow the valve only while it is passed over held the valve at 20%, its proportional term, since it was then the one selected.

**Test.** `an_override_with_no_integral_action_takes_over_only_at_its_setpoint`.

**Cost.** None.
