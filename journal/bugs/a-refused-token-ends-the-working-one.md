# A refused token ends the one that works

**Showed.** A request went stale, because a gateway restarted or a majority drove briefly, and a fresh token was granted. Then the stale one came back signed. It was refused, output stopped, and the gateways went to their safe state.

**Cause.** The survivor gave up its token before any gateway had answered. And a gateway that accepted the new one raised its fence at once, though a sibling refused.

**Fix.** The survivor first offers a token to every gateway that it names, which changes nothing, and takes it up only when all would co-sign.

**Test.** `a_token_for_a_gateways_last_life_leaves_the_working_one_alone`; `a_token_that_only_one_gateway_knows_to_refuse_leaves_the_working_one_alone`.

**Cost.** A round trip before a token takes effect, and two new messages.
