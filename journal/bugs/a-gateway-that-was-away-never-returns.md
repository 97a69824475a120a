# A gateway that missed the replacement of every copy was never driven again

**Found by.** An outside test of changes to a running plant.

**Showed.** It ran, and stayed `silent`.

**Cause.** A gateway fetches revisions only from the copies that it knows.

**Fix.** A change is refused that would leave an unheard gateway no copy that it knew. The copies remember its last revision. With `--isolated` the change goes on, and the gateway needs its new share.

**Not taken.** Fetching from other gateways. That does not help a line's only gateway, and adds traffic between all of them.

**Test.** `a_gateway_that_is_away_keeps_one_copy_that_it_knows`.

**Cost.** Once every copy has restarted, they no longer know what it knew, and the refusal can come too early.
