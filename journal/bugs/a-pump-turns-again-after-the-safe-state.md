# A pump that barely turned turns again after the safe state

**Showed.** A latching loop's pump ran at 0.45%, and the safe state stopped it. When control returned the loop was in manual, and the pump at 0.45%
again.

**Cause.** Any difference within 0.5% was taken for a device's rounding.

**Fix.** Control takes the read-back exactly for an actuator that has been in the safe state.

**Test.** `a_pump_that_barely_turned_stays_where_the_safe_state_put_it`.

**Cost.** None.
