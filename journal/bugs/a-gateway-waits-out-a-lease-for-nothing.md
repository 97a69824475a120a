# A starting gateway waits out a lease, though every copy can answer it

**Showed.** In one of 2,400 runs of tokens, splits and restarts, with [eras](a-lone-gateway-stays-dark-when-its-holder-dies-too.md), before they were released. A starting gateway regained the copies just as its sibling lost them, and output was late.
If a copy really was away too, output took about 3 s, as in seeds 61011760 and 61013734.

**Cause.** It had asked for long enough, so it went by the first majority to answer. The other copies, whose answers were just behind, counted as absent, so it waited out a lease in case one was a survivor.
Its own clock may be fast, so it timed that by the holder's leases. The wait therefore began only with the first of them, on top of the election and the wait for its sibling's lease.

**Fix.** Before it takes that wait upon itself, it lets the answers to the same question come in. And the copies time the wait from when they first hear it (`lease/src/copy/aging.rs`).
A command carries a stamp of the gateway's that its holder has known for a lease. If that stamp is from after the gateway's last co-signature, or from this life if it has given none, the survivor has stopped.
So the two waits run side by side. The rule replaces the gateway's count of leases, and the `handback` model holds with it.

**Test.** `a_starting_gateway_that_regains_every_copy_at_once_waits_out_no_lease`, `a_starting_gateway_is_driven_in_time_if_a_copy_is_dead_and_its_sibling_is_lost_just_then`, `a_stamp_is_aged_by_our_clock_whatever_the_gateways_says`.

**Cost.** Up to 50 ms more for a start that has a lease to wait out anyway. Each command is a byte longer, and one for a gateway with no open window about 15.
