# A gateway with a fast clock lets a majority drive beside a survivor

**Showed.** Under a token, a majority returned to one gateway, whose clock ran double. The survivor drove the other for 335 ms more. G2 forbids only slow gateways.

**Cause.** Under a token a gateway is a voter, and it timed its grant, like its silent start, on its own clock.

**Fix.** It now times the wait on a copy's clock as well, by [a stamp that the holder has known for a lease](a-gateway-waits-out-a-lease-for-nothing.md) (`lease/src/gateway/handback.rs`). Until the wait is over its disk keeps the token's epoch, so a restart does not end it.
The wait is at the gateway, and not in the majority, because a second holder need never have seen the token.

At first a gateway that came back from an image in the middle of that wait, and was told the majority's epoch, did not wait at all. Now it waits whenever it learns of a generation that its disk does not know.
It then cannot name the survivor, so only a fence in a later round counts as shutting that one out.

**Test.** `a_fast_gateway_does_not_let_a_majority_drive_beside_a_survivor`, `a_gateway_that_is_restored_while_it_waits_lets_no_majority_drive_beside_a_survivor`, and the `handback` model.

**Cost.** A majority that follows a token, and cannot reach one of its gateways, waits until it has heard the others for 1.5 s since their last co-signature, however long ago the survivor stopped. So it does at a gateway that has lost its disk, or that a pass has admitted, on a line that has ever had a token.
