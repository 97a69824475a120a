# Gateways that wait for a majority are driven late on a congested network

**Still open.**

**Showed.** Seed 76040323. A blackout left one voter, a copy with an empty disk, and gateways that waited for a majority. The third copy's clock was 10% slow, and output returned 2.09 s after that copy did.
It is rare among the seeds, and usual in its own story. Of 400 runs on the congested network 239 were late, by up to 0.6 s, and with the slow clock all were, by up to 1 s. On the busy network none was, or 4 with the slow clock.

It takes no blackout. With gateways that run throughout, let every copy of a `provisional` line die, one return, and later a second. Of 200 runs on the congested network 64 were late, by up to 0.4 s, and 175 with the slow clock, by up to 0.8 s.
None was on the healthy, the busy or the lossy network. Nor was any where the first copy had never stopped.
Four more seeds are of this kind. In each, starting copies complete a majority on the congested network, and the late gateway has not just started.

| Seed | Late by | The lease comes after | And then |
|---|---|---|---|
| 664280798 | 183 ms | 2.12 s | It is late already: the election and the lease took 0.6 s after the silence |
| 771000752 | 19 ms | 1.83 s, on a slow clock | One gateway gets two holds before a computed command |
| 553171011 | 45 ms | 1.75 s, on slow clocks | No command reaches one gateway for 0.3 s |
| 81284253 | 4 ms | 1.46 s | One gateway gets a hold, and then no command for 0.48 s |

The last two are as much [a spell of loss after the wait](loss-after-a-waited-lease.md). All that the four share is the silence.

Seed 640191756 is late by 0.1 s in another way, on a line of four with one copy dead. The copy that completes the majority had started behind a narrow link with a deep queue,
and caught up only 2.1 s after that link had widened. Why it took so long was not traced, and no fix was tried.

**Cause.** The copy's silence takes 1.5 s, or 1.67 on that clock. Then come nine hops at the least, one after another: it recalls the epoch, answers the gateways, they report their [floor](../docs/protocol.md#eras), a candidate claims an epoch above that, fences and gets its lease, and commands.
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

**Test.** `gateways_that_wait_for_a_majority_are_driven_within_two_seconds_of_its_return` tells the seed's story with 24 draws, and is expected to fail. It also holds the healthy and the busy network to their 2 s.
`gateways_that_never_stopped_are_driven_within_two_seconds_of_a_majoritys_return` is expected to fail too, both there and on a network that loses nothing and always takes 50 ms.
The other four seeds pass or fail as changes move their draws. Seed 76040323 is in time once a gateway says at once that it is ready, but only by its draws, so it is no test either way.

**Cost.** None.
