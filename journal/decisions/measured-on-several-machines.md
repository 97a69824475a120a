# Measured on several machines

*Partly replaced by [the gap, counted again](commands-that-computed-nothing.md): its gaps, which are too short.*

Every run that was made by [the method of the guide](../../docs/several-machines.md). **The gaps here are too short**: they count
[commands that computed nothing](commands-that-computed-nothing.md), and the load had no recipe.

All of this ran on virtual machines, whose speeds differ by up to a factor of two and whose network was tunnels that used their own cores.
Packets were of 1,500 bytes, and a power cut dropped every unsynced write.

## Six hundred lines on seventy machines, and sixty on seven

Every 60 mixed lines had five machines for copies, one for gateways and one for clients, each of 8 cores and about a third busy (by the hypervisor's count, up to two thirds).
All traffic shared one cap, of 330 Mbit/s for every 60 lines, which is 1.45 times what they send. A run is 220 s of the standard load, with actions. In it one machine of copies is cut off for 8 s,
one loses power for 5 s, all but the clients' lose power for 8 s, and one is destroyed and replaced by a new one a minute later.
There were three runs of each size, those of 600 first, and none was left out. The program was `53f42c4` with the three changes that end at `261374e`.

| | 60 lines | 600 lines | Ratio; the aim is 1.25 at most |
|---|---|---|---|
| Audits | clean | clean | |
| Saved writes; lost | 1,903,891; 0 | 19,034,330; 0 | |
| Gap of a line that lost its holder, ms: median, p99, worst (113 samples each) | 203, 316, 356 | 183, 387, **388** | 1.22 at p99 |
| The worst of those, run by run | 356, 298, 316 | 388, 195, 284 | |
| Gap of any line during those outages, ms (540 and 5,400 samples) | 200, 325, 358 | 139, 260, 388 | 0.80 at p99 |
| Cores for each line, run by run | 0.107, 0.130, 0.123 | 0.114, 0.103, 0.114 | 0.92 |
| MiB and Mbit/s for each line | 24, 3.8 | 24, 3.8 | 1.0 |
| Needless takeovers, in 3.7 and 37 line-hours a run | 2, 1, 12 | 53, 21, 93 | |
| After the power cut of all: half the lines driven, and all, s from the start | 2.8 to 2.9, 3.3 to 3.6 | 2.7 to 3.1, 3.8 to 4.2 | |

The aims are met, but the ratio of 1.22 is within the noise: it rests on the two worst samples of each size. Nor are the sizes slow for the same reason.

- **At 60 lines the slow samples come when a machine returns.** Its copies are a fifth of the plant's, and their catching up fills the shared queue. In the second of the failure itself, no gap reached 200 ms.
- **At 600 they come when a gateways' machine stalls,** often while the hypervisor withholds 3 or 4 of its cores; it withheld 27 to 51 of all 560. Leaving out the power cut of all, gateways logged 1,497 gaps of 200 ms or more.
  For 1,438, a plain ping through that machine took over 50 ms within a second of it, as it did in 5 to 18% of all seconds. Of the others, 49 fell in the second of a failure, and 10 are unexplained.
  The worst, 388 ms, was a takeover during such a stall.
- **After the power cut of all, cycles were lost for about ten seconds more:** at 600 lines, 2,400 to 3,500 gaps of 200 to 497 ms among 2,400 gateways. [This network ignored the lease plane's mark](#when-everybody-returns-at-once).
- About 4% of writes found no copy to save them, which is what falls due while all machines are dark. With that outage, a saved write's p99 reached 1.8 s. Its median was 7 to 18 ms. In one run a client machine never sent 3,495 requests.
- G3 was not exercised, since a holder that is cut off from everything can reach no gateway. Clocks were known to within 3 ms. The cost is of the 15 s before the first outage, with the machine that was destroyed taken as its fellows' mean.

## When everybody returns at once

A client that connects reads all its points, and a copy that starts fetches all sensors. When all do so together they fill the network's queue, and commands are lost in it.
Here are 60 lines on ten machines that share 330 Mbit/s, three runs each. Gaps are counted at each of 240 gateways.

| | At `9bf1fc4` | With `261374e`'s changes |
|---|---|---|
| All clients connect: gaps of 200 ms or more; the longest | 720 to 797; 594 | 3 to 12; 309 |
| ... needless takeovers | 2 to 4 | 0 to 1 |
| All nodes return, under load: half the lines driven, and all, s | 5.6, 7.0 | 2.5, 3.0 |
| ... gaps of 200 ms or more; the longest | 1,153 to 1,240; 606 | 56 to 89; 358 |
| ... needless takeovers | 0 to 2 | 0 to 2 |

What is left goes if [the network honours the mark](../../docs/deployment.md#a-network-that-is-shared). These are 20 lines behind one queue of 110 Mbit/s that has a class for DSCP 46, through both events, on each of five machines:

| Gaps of 200 ms or more; the longest | `--dscp 0` | Marked |
|---|---|---|
| Clients that accept gzip | 63 to 343; 449 | 0, 0, 0, 0, 4; 238 |
| Clients that do not | 518 to 859; 617 | 0, 0, 0, 0, 15; 367 |

[The journal](when-everybody-returns-at-once.md) has the evidence, and what did not help.

## Gateways beside the copies

An earlier trial had 60 mixed lines at `49fccf9`, and one run of each layout. Five machines had 4 cores and one had 8, and a seventh ran the clients. The five shared
100 Mbit/s among themselves, and 200 Mbit/s each way with the other two. They were about 90% busy.
The replaced machine lost its power, and was then swapped for a new one. Clocks were known to within 1.8 ms.

**Both audits were clean, and none of 634,562 saved writes was lost.** When one machine failed, no gap at a gateway that was spared reached 2 s.

| Gateways | Outage | A line lost | Samples | Median gap, ms | Worst |
|---|---|---|---|---|---|
| on the sixth machine | cut off for 8 s | its holder | 13 | 172 | 184 |
| | power cut for 5 s | its holder | 13 | 176 | 182 |
| | replaced, after 55 s | its holder | 21 | 175 | 181 |
| | those three | other nodes | 97 | 129 | 160 |
| | | nothing | 36 | 130 | 156 |
| beside the copies, on all six; with actions | two cuts, two power cuts | its holder | 21 | 368 | 389 |
| | | its holder and a gateway | 15 | 1,408 | **1,569** |
| | | other nodes | 204 | 128 | 365 |

In the first run a line cost 0.098 cores (0.078 in copies, from four of their five machines), 24 MiB and 3.3 Mbit/s, with its answers to clients.

When all clients connected, and after a power cut of all six, the first run had 1,581 gaps of up to 510 ms and 15 needless takeovers, and lines took up to 6.1 s to be driven again.
That is what the section above mends. The second run exercised G3.

## Cost by shape

`baton bench --case steady --seconds 20` at `9bf1fc4`, once on each of ten machines with 8 cores: the median, and the range. All audits were clean, and no cycle was lost in this table.

| Lines | Copies | Points | Cores for each line | MiB for each line |
|---|---|---|---|---|
| 1 | 3 | 50,000 | 0.107 (0.081 to 0.116) | 28 |
| 10 | 3 | 50,000 | 0.076 (0.067 to 0.104) | 19 |
| 60 | 3 | 50,000 | 0.067 (0.054 to 0.074) | 18 |
| 10 | 4 | 50,000 | 0.097 (0.087 to 0.123) | 23 |
| 10 | 5 | 50,000 | 0.110 (0.091 to 0.132) | 27 |
| 10 | 3 | 500,000 | 0.093 (0.074 to 0.102) | 43 |

On two cores (`taskset`), which the clients shared, on the same ten:

| Lines of 3 copies | Cores used | Runs wholly on time; the worst line of any, % | Runs that lost a cycle | Saved write p99, ms |
|---|---|---|---|---|
| 8 | 0.4 to 0.7 | 10; 100 | 0 | 4 (3 to 12) |
| 12 | 0.6 to 1.0 | 6; 98.4 | 0 | 5 (4 to 61) |
| 16 | 0.9 to 1.3 | 7; 99.2 | 0 | 10 (5 to 49) |
| 20 | 0.9 to 1.5 | 7; 89.4 | 1 | 14 (4 to 617) |

So eight lines fit on two cores everywhere, and twenty on most machines. In three earlier runs, at `49fccf9`, one lost cycles with twelve lines.

## Thirty line-hours without a fault

`baton bench --lines 30 --copies mixed --case steady --seconds 1800` at `f801ceb`, on each of two virtual machines with 8 shared cores. Both audits were clean.

| | First | Second |
|---|---|---|
| Cores that the hypervisor withheld, mean and worst of 30 samples | 0.5, 3.1 | 0.8, 3.1 |
| The machine's lateness, p99.9 and worst, ms | 4.6, 35 | 8.6, 58 |
| On time, worst line | **99.88%** | **99.54%** |
| Lost cycles of 2.16 million; most in a row | 8; 1 | 23; 1 |
| Longest time between cycles, ms | 228 | 266 |
| Needless takeovers; lapsed leases | **1**; 0 | **6**; 0 |
| Saved write, p50, p99 and worst, ms (2.7 million, none failed) | 1.4, 15, 175 | 2.2, 45, 281 |
| Cores for each line | 0.086 | 0.105 |

The aim of 99.99% on time was missed on both, and by more on the machine that was robbed more. We did not trace single late cycles to their cause.

Memory went from 675 MiB to 748 MiB in steps, at the first rotations of the logs, and stayed there for the last ten minutes. Data directories are compacted every five
minutes, and swung between 21 and 124 MiB in all. Their low point still rose, from 21 to 37 MiB, so half an hour does not show them level. Gateways' logs grew by 2.2 MiB
a minute for each line, were rotated every five minutes, and were compressed from the fifteenth. The records of changes grew by 0.6 MiB a minute for each line. Neither reached its limit, so deletion was not seen.
