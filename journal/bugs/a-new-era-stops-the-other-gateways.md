# A gateway that dies as it asks for a new era stops the others for 1.5 s

**Showed.** In simulation, with [eras](a-lone-gateway-stays-dark-when-its-holder-dies-too.md), before they were released. A gateway kept restarting beside dead nodes. When it died just after its first report, its sibling had no command for 1.5 s, though the holder never failed.

**Cause.** The holder quoted the newcomer in a lease of the old epoch, which it would never obey. The voters made a grant for it all the same, and the new epoch had to wait that out at every gateway.

**Fix.** A lease quotes no gateway whose floor is above its epoch.

**Test.** `a_gateway_that_opens_era_after_era_costs_its_sibling_no_cycle_and_no_state`.

**Cost.** None.
