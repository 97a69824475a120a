# A lost memory leaves a held batch's pump on

**Found by** an outside test, on real processes.

**How it showed.** The holder and the gateway restarted together, before the watchdog tripped. The batch was held, and its pump ran on: 532 kg of 300.

**Cause.** What the phase had started was lost with the state.

**Fix.** A phase that is recalled from its record lets go of all that it could have started. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `whatever_is_on_has_a_living_owner_and_each_complete_step_has_fed_what_it_says`.

**Cost.** After a blackout a pump that the active phase could command stops, even if an operator had started it.
