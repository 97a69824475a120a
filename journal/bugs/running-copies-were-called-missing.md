# Status says that a starting gateway lacks copies that run

**Showed.** After a power cut, every machine came back but one copy's. `baton status` said that the gateway lacked all three copies.

**Cause.** The gateway listed each copy that had not answered as a voter. The two that ran were waiting for the third themselves.

**Fix.** The gateway lists nobody. The copy that reports names only the peers that it cannot reach. Those that run give their own reasons.

**Test.** `a_gateway_that_waits_for_a_majority_names_only_the_copy_that_is_away`.
