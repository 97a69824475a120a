# An unheard gateway trusts its own map

**Found by** a review of the limits.

**How it showed.** A gateway missed a rewiring, and started with no copy running. It closed a dose at the address that had become a heater's.

**Cause.** A wait stood in for the copies' word.

**Fix.** [A gateway keeps silent](../decisions/a-gateway-keeps-silent.md) until it is confirmed.

**Test.** `a_gateway_that_missed_a_revision_and_hears_no_copy_writes_nothing_by_its_own_map`.

**Cost.** See the decision.
