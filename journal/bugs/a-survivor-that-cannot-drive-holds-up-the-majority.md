# A survivor that cannot drive holds up the majority

**Showed.** The outside check. One of a token's two gateways died, which stopped output. The other copies were started seconds later, and output took 3.2 s from then.

**Cause.** The survivor went on asking the living gateway to co-sign, though no lease could come of it. So that gateway had a fresh signature to [wait out](a-fast-gateway-lets-two-copies-drive.md) after the copies' silence.

**Fix.** A survivor asks nobody while a gateway that its token names has been unheard for a lease. The [copies time the wait](a-gateway-waits-out-a-lease-for-nothing.md) from the last signature.

**Test.** `copies_that_start_after_a_gateways_death_has_ended_a_token_drive_in_time`.

**Cost.** None.
