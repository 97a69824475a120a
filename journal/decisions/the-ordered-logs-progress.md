# The ordered log's progress

**The choice: go on with the log.** It saves writes sooner than today's points on the healthy, lossy and congested networks, and there a leader's death fails none.
The misses are at the end.

**The problem.** [The log's](the-ordered-log.md) safety had a model, and its progress had nothing. Leaderless writes were once chosen because a leader's death pauses them.
So the real crate was simulated before anything depended on it: `checks/sim/src/log`, on the simulator's network, clocks and disks.

```sh
cargo run -p baton-sim --example log_figures -- writes   # or points, deaths, restarts, recipes
cargo run -p baton-sim --example log_seeds -- --seeds 10000
```

Each line takes 50 writes a second through all copies, on 300 points by Zipf's law. A sync takes up to 2 ms, and computing takes no time. All other traffic is a steady load on the shared queue,
**and the log gets only the headroom,** about 57 kB/s a line. *Queue full* is the congested links behind a queue that others keep full. Times are in ms.

## A write

| Median / p99 | Today, 3 copies | The log | Today, 5 copies | The log |
|---|---|---|---|---|
| Healthy | 2.1 / 3.7 | **1.8 / 2.8** | 2.4 / 4.0 | 2.2 / 3.2 |
| Lossy | 2.4 / 48 | 1.7 / 10.5 | 6.0 / 47 | 1.8 / 9.7 |
| Congested | 147 / 422 | **81 / 349** | 195 / 430 | 113 / 402 |
| Queue full | 476 / 1,180 | 290 / 886 | 614 / 1,194 | 368 / 1,008 |
| ...failed there | 5 of 12,199 | 2 of 24,227 | 2 of 12,225 | 2 of 12,270 |
| Healthy: datagrams, bytes, syncs | 7.1, 738, 2.72 | 5.0, 584, 2.13 | 14.0, 1,499, 4.37 | 11.5, 1,269, 3.30 |
| Congested: the same | 7.3, 865, 1.48 | 6.8, 930, 1.98 | 19.0, 2,351, 3.13 | 18.1, 2,271, 2.96 |

Today's figures are of a whole line, with its leases and streams, and its costs are what writes add to an idle one. The log's include its heartbeats.
The target for the congested median was 1.3 times today's. It is 0.55.

## Sixty lines of three at one instant

Each sample is a line's slowest write in the next five seconds.

| Median / p99 | Every leader loses power | Lines on which a write failed | A follower of each restarts | Failed |
|---|---|---|---|---|
| Healthy (target 150) | 41 / **43** | 0 of 240 | 3.4 / 4.3 | 0 of 120 |
| Lossy | 44 / 104 | 0 | 14 / 69 | 0 |
| Congested (target 2,000) | 879 / **1,472** | 0 | 648 / 1,045 | 0 |
| Queue full | 1,472 / 1,746 | **92** | 1,159 / 1,701 | 3 |

A recipe of 2,400 points amid that load takes 2.8 / 3.8 healthy, 7 / 20 lossy and 337 / 781 congested. Behind a full queue 8 of 120 failed.

## What each change gained by itself

Each pair was measured when the change was made, so the figures differ a little from those above.

| Change | Without | With |
|---|---|---|
| Each `Append` repeats all unacknowledged entries that fit its datagram | Congested write 115 / 419 | 76 / 304. With only 200 bytes of them, 78 / 324, and 343 for 290 behind a full queue |
| An overtaken write gets a *turn*, and the leader holds its rivals | Queue full: p99 1,378, and 190 of 24,227 failed. Congested restarts failed on 284 lines of 480 | 810, and 1 failed. None |
| A late link is probed at each timeout | Lossy death 250 / 392: one lost heartbeat made the link as patient as can be | 43 / 98, for 2 datagrams more a write there |
| Only probes take a detour, and a lost peer is sent no entries or requests | With every repeat sent round, a congested death took 1,105 / 1,574 and 173 kB a line. With none, a healthy one took 98 / 181 | 873 / 1,368 and 104 kB; 41 / 44. A congested write's p99 rose from 304 to 348 |
| A probe goes through one other copy at a time | Five copies, lossy: 77 datagrams a write | 24 |
| All followers get entries at once after a late commit, and otherwise a bare quorum | Never: congested 85 / 315. Always: healthy 1.4 / 2.5, but 7.9 datagrams and 2.99 syncs | 76 / 304; 1.8 / 2.8, with 5.0 and 2.13 |
| A view names the life that asked for it | 724 elections for 480 restarts | 480 |

**Wrong guesses.** That refusing an overtaken write would be rare: behind a full queue the most written point is overtaken more often than not, and holding rivals off without a queue made a convoy.
That more paths can only help: they are traffic, and 60 lines repeat together. That the congested write would be slower than today's: carrying entries again gains more than the leader's extra hop costs.

## Random faults

A seed is 12 s of faults under load, on 3 to 5 copies: kills, power cuts with torn saves, empty, corrupt and old disks, hung and full ones, stalls, one-way links, partitions, skewed clocks, and datagrams that come 6 s late or twice.
Every step is judged, and Porcupine checks the history of writes, conditions and confirmed reads. Every copy must save within 2.5 s of the last fault, and again beside one fault that stays.
Of seeds 300,000 to 329,999, with 10 million calls, none broke safety and **two came back too slowly** (see the misses).

They found these stalls, among others, and no lost write:

| Stall | Cure |
|---|---|
| The leader sent for ever, to a member that had promised a later view | It sends such a copy no entries |
| A late message of an earlier life made a voter drop its candidate | A life has ended only if another answers a question asked after we heard it |
| A refusal of an old view ended the next candidacy | A vote names its view |
| A few very late answers left timeouts of 2 s | The log waits 400 ms at most |
| A follower that lacked an uncommitted large request fetched only what was committed | It fetches the leader's whole log |

One sweep failed through the simulation's own fault: it dropped the transport's new polls, so some snapshots never came.

Reading the scripts' transcripts found another: a leader with a hung disk waited a cycle for its other follower. [Stories placed by hand](breaking-the-ordered-log.md) found ten more, one of them a lost write. The seeds never reseed or merge.

| Rule taken out of the code | Seeds of 400 that fail |
|---|--:|
| Restarted disks are doubted | 16 |
| A life joins only a view that names it | 116 |
| An acknowledgement waits for its sync | 5 |
| "Saved" waits until a majority knows | 3 |
| An overtaken write is sent back | 18 |
| Deadlines | 118 |

Porcupine's search ran out of memory until each write had to follow the one with the next lower version, and at most ten calls were open at once.

## Misses

- **Sixty lines of five collapse if the log has only the queue's headroom.** Their healthy writes alone take 63 kB/s, which is more. With the queue sized for those (`--sized-for 63000`), as a congested network is defined,
  their leaders' deaths take 1,133 / 1,516 and fail nothing. But nothing in the log backs off, so an overloaded queue stays so: writes failed on every line, and one in nine had no leader. **It needs the pacer before it is used.**
- **Behind a full queue, a leader's death fails some write on 4 lines of three in 10,** and on 9 lines of five. Suspicion takes 400 ms, and each of five round trips about 200.
- **Seeds 304242 and 321195 miss the 2.5 s.** In both, a copy's fetch of some dozens of entries takes seconds on a lossy network. The first follows datagrams that came 6 s late, and had no leader open after 4 s.
  The likely cause is the transport's own timeout, which only its pieces correct. The second is 0.1 s late, and also waited for heartbeats to repeat its request for a view. Neither is mended.
- **Every restart costs an election,** which is 0.6 s of writes on the congested network. Today it costs next to nothing.
- Processor time, peak throughput and the output gap beside an election are not measured: no node runs the log.
