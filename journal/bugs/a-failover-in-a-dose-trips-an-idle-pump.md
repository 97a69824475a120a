# A failover in a dose trips an idle pump

**Found by** an outside test.

**How it showed.** A writer failed while a dose held a vent at its safe value, on an otherwise idle rack. The pump beside it tripped.

**Cause.** The holder knew only its commands, which had the vent at rest.

**Fix.** While the writer has said that it doses, a command that leaves a valve at rest explains its safe value too. That alone did not end it: the link took the closing of that dose for a restart, and now leaves it to the holder.

**Test.** `outputs.rs`, `a_writers_dose_explains_a_valve_that_has_gone_from_its_rest_to_its_safe_value`.

**Cost.** A reset of an idle rack in such a failover passes unnoticed, and its vent goes back to rest.
