# A starting gateway waits out a lease, though every copy can answer it

**Showed.** In one of 2,400 runs of tokens, splits and restarts, with [eras](a-lone-gateway-stays-dark-when-its-holder-dies-too.md), before they were released. A starting gateway regained the copies just as its sibling lost them, and output was late.

**Cause.** It had asked for long enough, so it went by the first majority to answer. The other copies, whose answers were just behind, counted as absent, so it waited out a lease in case one was a survivor. That came on top of the wait for its sibling's lease.

**Fix.** Before it takes that wait upon itself, it lets the answers to the same question come in.

**Still open.** If a copy really is away, the wait still begins only with the majority's first lease, since the gateway's own clock may be fast. One simulated seed was late by 0.2 s that way, after a slow election.
Copies could time it from when they first hear the gateway. That changes a rule of safety, and has not been built.

**Test.** `a_starting_gateway_that_regains_every_copy_at_once_waits_out_no_lease`. `nor_is_output_late_if_a_copy_is_dead_and_its_sibling_is_lost_just_then` is expected to fail.

**Cost.** Up to 50 ms more for a start that has a lease to wait out anyway.
