# An unheard gateway trusts its own map

**Found by** a review of the limits.

**How it showed.** A gateway missed a rewiring, and started with no copy running. It closed a dose at the address that had become a heater's.

**Cause.** A wait stood in for the copies' word.

**Fix.** [A gateway keeps silent](../decisions/a-gateway-keeps-silent.md) until it is confirmed. Where nobody drives the device, it still shuts what its own map shows as open. To spare what it had left off was tried, and left valves open.

**Test.** `a_gateway_that_missed_a_revision_and_hears_no_copy_writes_nothing_to_a_rack_at_rest`, and the next for what remains.

**Cost.** See the decision.
