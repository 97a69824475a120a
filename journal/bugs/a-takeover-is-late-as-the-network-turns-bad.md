# A takeover is late just after the network has turned bad

**Showed.** Seed 431900388 was 63 ms late. So, by 240 ms, was seed 183 of `a_gateway_that_dies_during_a_takeover_on_a_saturated_network_leaves_the_others_in_time` with `STORY_DRAWS=4`.
If the holder and a gateway died just as a healthy network became saturated, 19 takeovers of 2,000 were late, by up to half a second.

**Cause.** A gateway learns its network from commands. Without a holder it goes on believing that the network is quiet, or loses nothing, and everybody then repeats seldom, for fear of a queue.

- A candidate repeated its questions only once in each round trip.
- A new holder did not repeat its first commands between scans. In seed 431900388 all that it sent to one gateway for 300 ms were lost. [A starting copy's vote](waiting-gateways-are-driven-late.md) had left it no more time than that.
- In seed 183 a gateway sent its state three times in 0.8 s, and the first two were lost.

**Fix.** A copy that has seen the network lose a report no longer repeats as if it were quiet. And a gateway sends its state again as soon as its new holder asks, if all of it left before the scan that caused the request:
a queue would have kept their order. None of those 2,000 is now late.

**What remains.** Seed 183 takes 2.009 s. After a lease had been waited out, its gateway's link lost everything for 400 ms, which is [a known issue](loss-after-a-waited-lease.md).

**Test.** `a_claim_that_is_lost_just_after_the_network_has_turned_bad_costs_no_round_trip`, `first_commands_that_are_lost_then_do_not_wait_for_the_next_scan` and `a_lost_state_is_sent_again_as_soon_as_the_successor_asks_for_it`.

**Cost.** More repeats during a takeover, for ten seconds after a loss. Behind [a deep queue](a-burst-fills-a-deep-queue.md), 95 storms of 2,500 were late, against 91.
