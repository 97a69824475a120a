# Pacing the log

**The choice: a window of bytes for each peer, a few turns in each round trip, and no repeat into silence.** They are in `log/src/pace.rs` and `Peers::timeout`.

**The problem.** [Nothing in the log backed off](the-ordered-logs-progress.md#misses), and sixty lines of five collapsed a full queue. Once nodes ran it, 22 stories of recipes, bursts, displays and deep queues failed too.
Every cause below was found by counting datagrams by kind around the failure. Figures are simulated, in ms, from one or two seeds of 60 lines, so a p99 moves by a tenth by chance.

## Sixty leaders die behind one queue

Lines of five, with only the queue's headroom. Each row adds to the last.

| | Lines on which a write failed | kB a line | A write on one line: datagrams |
|---|--:|--:|--:|
| Before | all | 830 | 18.1 |
| A window of bytes | all | 848 | 18.4 |
| Two turns for each peer in a round trip | all | 376 | 17.4 |
| A detour goes through one copy, and a lost peer is probed slowly | 35 | 300 | 15.7 |
| A probe takes a detour only after a quarter of the link's patience (now a third) | 7 | 275 | 13.4 |
| **Four turns among all peers** | **0** | **261** | 12.3 |

**The window did nothing here.** Three datagrams in four were pings: each probe's detour was answered through every other copy, and each hop was a question.
To space the questions about a commit changed nothing (8 lines for 7), and was taken out.

| Median / p99, lines of three | Before | Now |
|---|---|---|
| A write: healthy; lossy | 1.8 / 2.8; 1.7 / 10 | 1.8 / 3.0; 1.7 / 10 |
| Congested | 80 / 339, in 928 bytes | 88 / 367, in 785 |
| Behind a queue that others keep full | 289 / 862, in 1,469 | **381 / 1,073,** in 564 |
| A leader's death: healthy; congested | 42 / 43; 902 / 1,381 | **68 / 87;** 769 / 1,159 |
| Lines of 120 on which it fails a write, queue full | 46 | 53 |
| A recipe of 2,400 points: congested; failures of 60, queue full | 323 / 746; 5 | **500 / 958; 38** |

The last row is the price of the paced transport, which the log's simulation had not used. Where others fill the queue, backing off gains this line nothing.

The output gap after a kill is as it was [before the log](one-table-of-links.md), in 500 runs each: healthy 120 / 121, busy 267 / 321, lossy 197 / 300, congested 735 / 1,103, queue full 1,201 / 1,699.

## Bursts and recipes

| Showed | Cause | Cure |
|---|---|---|
| Of 450 writes at once, over a round trip of 50 ms, 72 were saved | Each was sent back as overtaken by its neighbour, and the window waited for disks | A copy names the newest request that it had taken when it looked at its clients. Bytes leave the window once they are in a follower's memory |
| One lost datagram failed half a burst | The follower kept 32 early runs, and all went again | It keeps 256, and names its gap |
| A recipe reached one copy three times | It went by every route, and the fetch changed its source | One route. The source stays while pieces come, and leaves out the bodies that the asker holds |
| A restarted copy never served under a storm | That cure: a follower as its source stayed ahead for ever, and only the leader's log lets it join | The source is chosen afresh after each answer |
| A large write failed beside a cut link, or a leader that got no long datagrams | It waited a second before it went round, or had no way at all | It goes round after a cycle if nothing has arrived. Such a leader resigns |
| A starting copy that was cut from its leader never caught up | Its fetch went round, and the large answer did not. Probably each loss of the leader began its wait for a stall anew; that was not traced | It asks for the way round once the link has been late for a second |
| A new holder lacked three recipes | Only a quorum got them in time, and the shortest message went first | The leader admits none while a follower lacks two recent ones. The holder's fetch goes first, with twice the window |

To hold recipes back only during a takeover came too late: 8 sets of twelve runs in 16 had a late one, as against 6 with the standing limit.

## Deep queues

Storms on a link of the line's own, with a quarter to spare and 1.5 s of buffer (`--hazards OwnLink`). Each row adds to the last.

| | Failed, of 1,200 |
|---|--:|
| The leaderless writes | 18 |
| The log, with all the above, and a timeout that doubles while nothing is answered | 72 |
| Behind a queue, a turn every 200 ms; a new survey does not hasten the repeats | 38 |
| Where nothing is lost, a repeat only asks, and no datagram repeats earlier entries | 30 |
| There, no suspicion and no detour for 400 ms | 21 |
| No pre-vote is repeated to a supporter | 21 |
| A gateway's missed cycle counts as a queue at once | 15 |
| Only the leader reports an action at once; fewer heartbeats from starting copies | 15 |
| A cut that heals is not taken for loss | **12** |

The last two are halves of 2,400 runs. Of those 24, 20 were late output.

**Wrong guesses.** That messages should wait for a tick behind a queue, to share their headers: the wait counted as round trip, so the queue seemed to last.
That a timeout could follow its link's mean: on a link that has just narrowed, repeats 4 ms apart filled the queue before one answer had timed it. The same mean, after a stall, made fetches take seconds.

## What remains

- **Under a recipe of 5,000 points every 300 ms on the congested network, about 1 takeover in 80 is late** at a gateway that has lost its state. The new holder must fetch whole entries, where it once fetched only what control uses. `scripts/other-draws` shows it.
- **About one storm in 120 is still late,** so [that bug](../bugs/a-burst-fills-a-deep-queue.md) stays open. No kind of message is then over a third of the queue. Most begin as a cut heals, and the leases' pings, probes and questions are a large part.
- **One pacer was not reached.** The word for a narrow link, the retries' own round trip, the turns' budget and the wait for a tick are gone.
  The gateway's and the leases' `QueueWatch` stay, because they see a queue a cycle sooner than the log can. `congestion.rs` stays to refuse writes and slow the displays.
- **A copy that gets no long datagrams cannot follow the log** past a large entry, and says that its values are stale.
