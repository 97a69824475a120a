# Gateways that wait for a majority are driven late on a congested network

**Fixed,** by [the ceiling in the log](#with-the-ceiling-in-the-log). The rest is how it stood before.

**Showed.** Seed 76040323. A blackout left one voter, a copy with an empty disk, and gateways that waited for a majority. The third copy's clock was 10% slow, and output returned 2.09 s after that copy did.
It is rare among the seeds, and usual in its own story. Of 400 runs on the congested network 239 were late, by up to 0.6 s, and with the slow clock all were, by up to 1 s. On the busy network none was, or 4 with the slow clock.

Seeds with gateways that ran throughout were first put down to this too. They had [causes of their own](an-election-waits-for-a-silence.md), of which one remains. [Seed 640191756](stragglers-hold-up-a-snapshot.md) is fixed.
In seeds 553171011, 771000752 and 81284253 the lease came after 1.5 to 1.8 s, and [a spell of loss](loss-after-a-waited-lease.md) did the rest.

Seeds 1400922180 and 2227001098 are later ones of this kind, late by 0.12 s and by 3 ms.

**Cause.** The copy's silence takes 1.5 s, or 1.67 on that clock. Then come nine hops at the least, one after another: it recalls the epoch, answers the gateways, they report their [floor](../../docs/protocol.md#eras), a candidate claims an epoch above that, fences and gets its lease, and commands.
A hop takes 30 ms on average on that network, and one in ten is lost. A pre-vote and the gateways' complaints add to them.

Safety rests on that order. A gateway that is out of hearing may still be driven on the vote of the copy's last life, so the silence cannot be cut short.
A floor is the era after all that a majority has promised, so an election that was held during the silence would only raise it, and have to be held again.

**Tried.** The steps that safety leaves free were taken out of that chain, and measured on such a line with its third copy dead.

| Late of 200 on the congested network | True clocks | The slow clock |
|---|---|---|
| As it was | 179 | 200 |
| A gateway complains as soon as it is ready | 136 | 200 |
| Candidates also gather pre-votes and prove their links while the gateways wait | 111 | 196 |
| And everything is also [relayed](loss-after-a-waited-lease.md) | 33 | 182 |

None closes it, and two waits of at most 50 ms that are left could not. The early pre-votes made the worst run worse, 3.1 s for 2.6, and the relay fills deep queues, so neither was kept.

Two more were built later, and measured in the seed's own story.

| Late of 600 on the congested network, and the worst | True clocks | The slow clock |
|---|---|---|
| As it was, with the gateway's early complaint | 251, 2.46 s | 589, 2.56 s |
| A copy answers the waiting gateways the moment that it votes, and not when they next ask | 163, 2.38 s | 565, 2.48 s |
| And a candidate needs no complaints from gateways that want a new era | 77, 2.26 s | 434, 2.64 s |
| The same, once every gateway that it hears is ready | 95, 2.36 s | 495, 2.63 s |

**The first of these is kept.** A gateway reports only once its own silence is over, so its report asks as much as its question does.
The others made the worst runs worse, and were not kept. A gateway that hears its last answer after the claim needs yet another era, and candidates that stand at the same moment fence each other.

**Test.** `gateways_that_wait_for_a_majority_are_driven_within_two_seconds_of_its_return` tells the seed's story with 24 draws, and is expected to fail. It also holds the healthy and the busy network to their 2 s.
`a_new_voter_answers_waiting_gateways_without_being_asked_again` is for what was kept. Seed 76040323 passes or fails as changes move its draws, so it is no test either way.

**Cost.** None.

## When only the copies have restarted

**Showed.** The gateways run throughout. Every copy of a `provisional` line dies, one returns, and later a second. Of 200 runs on the congested network 54 are late, by up to 0.6 s, and 175 with the slow clock. On the busy network none is.

**Cause.** The first copy does not vote until it has the second's ceiling, and that one tells it only after its silence. So the whole election comes afterwards.

**Tried.** The first copy voted on the gateways' word and its own ceiling, and stood during that silence. Then 0 and 2 of those runs were late. But its pre-vote made the second copy take the gateways' word too, so nobody heeded that copy's ceiling.
A claim that it had backed, and whose fence was held up, was forgotten. After a token in that claim's era, a gateway on a snapshot obeyed epoch 532,480 after 1,054,721.
That widened [the one gap in eras](an-image-can-hide-a-generation.md) to plain restarts of every copy, so it was undone. The `lease` model could not show it, since it has no tokens, and in `eras` no voter restarts.

**Tried too.** The second copy told its ceiling 700 ms before the end of its silence, which the `lease` model allows. Then 38 and 144 runs of 200 were late, so it was not kept.
The likely reason is that a disk counts only once its points have caught up, and on a bare majority they wait a lease too.

A pre-vote could say that its sender has heard no majority's ceilings, so that its backers keep to their own. That changes the protocol, and was not built.

**Test.** `gateways_that_never_stopped_are_driven_within_two_seconds_of_a_majoritys_return` is expected to fail, on the congested network and on one that loses nothing and always takes 50 ms.
`no_token_goes_to_a_forgotten_era_if_a_fences_backer_and_the_only_other_copy_both_restart` is the story that refuted the attempt.

## With floors

A starting copy now gives the gateways [their floor](../decisions/floors.md) during its silence. After a blackout, none of 24 congested runs is late on true clocks, and 8 are with the slow one, by up to 93 ms.
Those 24 were lucky: of 600 on true clocks, 17 are late, by up to 0.2 s.

## With the ceiling in the log

After a blackout, [none of 1,200 is late](../decisions/a-machine-may-stay-dead.md). The first copy also needs nothing from the second but its part in a view, and it claims above the whole line's ceiling, so the story that refuted the earlier attempt holds.

| Gateways that never stopped: late of 600 on the congested network, and the worst | True clocks | The slow clock |
|---|---|---|
| A silent copy says that it is starting, so the first takes the ceiling at once | 1, 2.19 s | 2, 2.25 s |
| And a copy doubts that the network is lossless for 2 s from its first *answer*, not from its start | 0, 1.83 s | 0, 1.96 s |

In those three late runs, the raise took over a second. The first copy had been alone, had seen no loss, and so repeated little.
Both tests are now ordinary ones.
