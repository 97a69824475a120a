# A gateway with a fast clock lets a majority drive beside a survivor

**Showed.** Under a token, a majority returned to one gateway, whose clock ran double. The survivor drove the other for 335 ms more. G2 forbids only slow gateways.

**Cause.** Under a token a gateway is a voter, and it timed its grant, like its silent start, on its own clock.

**Fix.** It now times the wait on a copy's clock as well, by the stamps in that copy's leases (`lease/src/gateway/handback.rs`). Until the wait is over its disk keeps the token's epoch, so a restart does not end it.
The wait is at the gateway, and not in the majority, because a second holder need never have seen the token.

**Test.** `a_fast_gateway_does_not_let_a_majority_drive_beside_a_survivor`.

**Cost.** A majority that follows a token, and cannot reach one of its gateways, waits 1.5 s, however long ago the survivor stopped. So it does at a gateway that a pass has admitted after a token.
