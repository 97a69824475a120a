# A removed phase leaves its pump running

**Found by** an outside test, on real processes.

**How it showed.** A revision took a unit's phases away in mid-batch. The valve shut, and the pump ran on.

**Cause.** Only the phase's own code stopped its motors, and that had gone.

**Fix.** The word that says a motor is owned now lies with the motor, so it outlasts the owner. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `whatever_is_on_has_a_living_owner_and_each_complete_step_has_fed_what_it_says`, each of whose stories ends with that revision.

**Cost.** None.
