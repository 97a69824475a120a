# One token's doses got another's stop refused

**Found by** an outside test, which asked each copy for doses on 250 connections.

**It showed** as 429 for up to ten of an operator's 250 stops.

**Cause.** A copy with a standing queue shed changes before it parsed them.

**Fix.** [No limit keeps a stop out](../decisions/no-limit-keeps-a-stop-out.md).

**Test.** `a_token_that_is_deep_in_debt_at_every_copy_can_still_stop_and_lock_out_and_nothing_else` holds the one check that every limit now goes through. Only the outside script makes the standing queue itself, which depends on the speed of the machine.
