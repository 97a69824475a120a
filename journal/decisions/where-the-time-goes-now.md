# Where the time goes now

**Sixty paired lines take 8.0 cores, where 0.3.0 takes 14.3. The target is 5, and the limit 2.5.** With cores to spare, the loss of a machine or of every writer now costs no cycle and no write.
**With four cores to a machine, the loss of one still costs over a thousand cycles,** and that is what breaks first. The price of the gain is a saved write of 60 ms, for 3.7.

The method, the machine and the limits are those of [the first table](where-the-time-goes.md): 660 nodes as processes on one quiet virtual machine of 32 cores (AMD EPYC), with loopback and one shared disk. No real machines were used.
*Old* is 8d373c71, which is 0.3.0, and *new* is 9be45c80. Both are release builds, and ran in turn. A cell gives the median of three runs, and in brackets the worst. Every run that ended had a clean audit.
The host withheld at most 0.2 cores on average.

```sh
run="scripts/where-time-goes target/release/baton"; flags="--networks 2 --seconds 8 --rounds 1"
$run 0 steady,steady,counts,kill,writer-kill,machine-power-cut,apply-plant --lines 60 $flags   # the second steady case counts; 0.3.0 has no `counts`
$run 4 steady,steady,machine-power-cut --lines 60 $flags                                       # four cores to a machine
$run 0 change-copies --lines 12 $flags
$run 0 steady --lines 1 $flags
```

## Beside the limits and the targets

The targets are those of issues 70 and 71. Misses are in bold. Of sixty gaps, the p99 is the longest.

| 60 paired lines, all cores | Limit | Target | New | Times the limit | Old |
|---|--:|--:|--:|--:|--:|
| Cores | 2.5 | 0.35 of old | **8.0** (8.1), or 0.56 | 3.2 | 14.3 (14.5) |
| MiB | 330 | 0.6 of old | **2,266** (2,271), or 0.93 | 6.9 | 2,432 (2,448) |
| For each line and second: datagrams | | 1,200 | **1,287** (1,294) | | 3,370 † |
| ...system calls | | 4,500 | **5,744** ‡ | | 12,800 † |
| ...syncs | | 70 | 51 ‡ | | 144 † |
| ...kB written to disk | | a third of old | **410** (419), or 0.38 | | 1,070 † |
| A saved write, median ms | 0.6 | | 60 (61) | 100 | 3.7 (3.7) |
| ...p99 | | | 129 (131) | | 7 (24) |
| ...of a lone line, median / p99 | 0.6 | p99 of 10 | 2.1 / 4 (2.1 / 4) | 3.5 | |
| Input age, median / p99 ms | | | 1.2 / 3 | | 1.2 / 3 |
| All holders are killed: median gap, ms | 103 | 110 | **161** (162) | 1.6 | 394 (422) |
| ...longest | | 165 | **247** (273) | | 692 (720) |
| ...lost cycles; needless takeovers | | 0 cycles | **22** (51); 0 | | 567 (597); 2 (5) |
| ...writes' p99; failed writes | | | 221 (301); 0 | | 1,336 (1,615); 33 (65) |
| ...input age, p99 | | | 8 (21) | | 72 (83) |
| A writer of every line is killed: median gap | 103 | 140 | **165** (165) | 1.6 | 166 (166) |
| ...longest; lost cycles | | under 200; 0 | 178 (179); 0 | | 286 (511); 8 (40) |
| ...writes' p99; failed writes | | | 157 (162); 0 | | 507 (779); 0 (5) |
| ...input age, p99 | | | 7 (9) | | 28 (29) |
| A machine loses power: median gap | 103 | 140 | 138 (**165**) | 1.3 | 167 (170) |
| ...longest; lost cycles | | under 200; 0 | 178 (183); 0 | | 242 (258); 11 (29) |
| ...writes' p99; failed writes | | 300 | 130 (130); 0 | | 4,767 (4,771); 0 |
| ...input age, p99 | | | 3 (3) | | 5 (5) |
| An apply to all lines, s | about 9 | it ends | 19 (20) | 2.1 | 31 (31) |
| ...longest gap; lost cycles; needless takeovers | | 0 cycles | 139 (140); 0; 0 | | 178 (255); 0 (10); 2 (2) |
| ...writes' p99; failed writes | | 0 failed | 159 (180); 0 | | 900 (1,047); 0 |

† Counted earlier, on small plants. ‡ On sixty lines `perf` gave no count in any run, and we did not keep its reason. These are of one run of four lines, in a `dev` build of ba6c94bd on the busy development machine. Its datagrams were within 1% of the sixty's.

In the next 8 s, the case `counts`, a line wrote 491 (494) kB. So a machine writes 0.7 to 0.85 TB a day, for 1.8. The apply's limit was counted from the old release's work, and is lower now.
The old `apply-plant` of the first table, 46 s, was of a build between these two.

**Twelve lines** gained two copies and lost them again in 19 s (19), with no lost cycle and no failed write. The longest gap was 113 (122) ms, and a write's p99 147 (147). Sixty were not tried, for want of time.

## Phases

These are of the new build, over the 60 lines. The tail is from 90% to the last.

| Phase | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|
| **Start,** s from the first node's start: a line's first copy has caught up | 1.5 | 3.0 | 3.3 (3.3) | 0.3 |
| ...its first gateway takes commands | 2.9 | 4.3 | 4.7 (4.7) | 0.4 |
| ...a copy holds the line | 3.0 | 4.4 | 4.8 (4.9) | 0.4 |
| **All holders are killed,** ms from the last command: the fault | 47 | 91 | 99 | |
| ...elected, on the 51 to 55 lines that logged it in their gap | 137 | 163 | 216 (263) | 53 |
| ...commanded again | 161 | 206 | 247 (273) | 41 |
| **Writers are killed:** commanded again | 165 | 166 | 178 (179) | 12 |
| **A machine loses power:** the fault | 46 | 79 | 94 | |
| ...elected, on 19 or 20 lines | 119 | 152 | 165 (166) | 13 |
| ...commanded again | 138 | 167 | 178 (183) | 11 |
| **An apply,** s from the case's start: a line's first node changes over | 10.6 | 13.8 | 14.5 (14.8) | 0.7 |
| ...its last node does | 10.9 | 14.1 | 14.7 (15.1) | 0.6 |

## Busy or waiting

Threads are counted over all nodes, on average. The shares are of running time, and the rest of it is other kernel work.

| Case | Running | Queued for a core | Waiting for the disk | Computing, % | Sending and receiving | Waking | Disk |
|---|--:|--:|--:|--:|--:|--:|--:|
| Steady, old | 14.5 | 15.7 | 3.2 | 46 | 24 | 16 | 8 |
| Steady, new | 7.9 | 7.1 | 0.6 | 53 | 20 | 17 | 5 |
| ...four cores to a machine, two runs | 7.9, 7.6 | 17, 10 | 1.8, 0.8 | 54 | 22 | 15 | 5 |
| ...and one loses power, over the whole case | 8.5, 8.0 | **148, 94** | 0.4, 0.3 | 53 | 24 | 12 | 4 |

| Steady, by thread | Running | Queued | Running, in the first table |
|---|--:|--:|--:|
| Copies: points and clients | 2.4 | 2.7 | 4.6 |
| Copies: drive | 1.4 | 0.5 | 1.9 |
| Copies: the log's file | 0.4 | 0.8 | 1.5 |
| Gateways: drive | 1.7 | 1.1 | 2.8 |
| Gateways: Modbus | 1.3 | 0.8 | 3.0 |
| Gateways: points | 0.5 | 0.8 | 1.1 |

The three machines are within a tenth of each other. The other cases on all cores left 42 to 58% of the cores idle, and their profiles were not kept.

## What breaks first

Only the new build ran here. The first of three runs gave no figure: it had 54 s left of our time limit, and the other two took 58 and 62.

| Four cores to a machine | Target | Run 2 | Run 3 |
|---|--:|--:|--:|
| **No fault:** longest gap, ms | | 112 | 122 |
| ...lost cycles; needless takeovers; failed writes | 0 | 0; 0; 0 | 0; 0; 0 |
| ...a write, median / p99 ms | | 61 / 131 | 61 / 134 |
| **A machine loses power:** elected, half / 90% / last, ms | | 339 / 497 / 824 | 312 / 656 / 834 |
| ...gap, half / 90% / last | under 200 | **701 / 1,026 / 1,179** | **558 / 858 / 1,064** |
| ...lost cycles; needless takeovers | 0 cycles | **1,774**; 26 | **1,299**; 26 |
| ...writes that failed or were never sent | 0 | **1,417** | **174** |
| ...a write, median / p99 ms | p99 of 300 | 91 / **2,544** | 75 / **1,750** |
| ...input age, median / p99 ms | | 3.4 / 196 | 1.7 / 146 |

In the first table, the same plant lost control for up to 9.4 s with no fault. Now no promise is broken, even as the machine is lost. But the one power cut that ended then had gaps of 505 / 699 / 927 ms, so **these gaps are no better.** It failed 45,909 writes.

## Why the last were last

- **A small machine's loss: the other two are full.** In the median line's gap the samples come to 9 cores, which is all that the two survivors have, and about one more that we cannot account for.
  Three quarters of that is in threads that no client drives: the gateways' drive threads 40 to 43%, the copies' 19 to 21%, and Modbus 14 to 16%. A third of all of it is sending and receiving, against a fifth in a steady plant.
  Each survivor had 45 to 74 threads queued over the case. The three longest gaps of each run had no election in them, so those lines waited for a core or for a pair's switch.
- **Killed holders: the last were elected late,** at 175 to 263 ms, and the last command came 10 to 53 ms after the last election. All sixty take over at once, on one kernel. The median was 161 ms in every run, within 4, so it may be a wait and not a queue. That is not traced.
- **Killed writers have no tail.** Half of the lines and 90% are a millisecond apart, so the 165 ms are a wait, to be sure of the writer's silence.
- **An apply has no tail.** A line's nodes change over within 0.3 s of each other, and 0.6 at worst. Half of the lines have not begun after 10.6 s, and all have 4 s later, with over 40% of the cores idle. So lines wait for the command, whose first seconds were not profiled.

## The build of an hour before

Commit 0c1b076e ran in turn with 28892d37, which is from just before the speed work. Its audits were clean too. Each run is given.

| | 28892d37 | 0c1b076e |
|---|--:|--:|
| Cores | 15.7, 15.0, 15.0 | 9.0, 8.5, 9.5 |
| MiB | 2,409, 2,395, 2,399 | 2,257, 2,258, 2,261 |
| A saved write, median / p99 ms | 4.0 / 7, 3.8 / 7, 3.8 / 7 | 62 / 125, 60 / 128, 61 / 131 |
| Holders killed: median / longest gap | | 207 / 370, 167 / 269, 272 / 502 |
| ...lost cycles | | 124, 58, 273 |
| A machine loses power: median / longest gap | | 164 / 194, 165 / 180, 168 / 229 |
| ...lost cycles; failed writes | | 0, 0, 12; none |
| Four cores to a machine, steady: cores; lost cycles and failed writes | | 7.6, 7.7, 8.2; none |
| ...one loses power: median / longest gap | | 645 / 1,059, 641 / 1,375, 877 / 1,534 |
| ...lost cycles | | 1,463, 1,863, 2,072 |
| ...needless takeovers; failed writes | | 34, 27, 33; 420, 157, 1,602 |

Its ratio of cores was 0.60. The two benchmarks had different hosts and baselines, so the later one's better figures are not shown to come from the commits between them.

## What stands in the way

1. **Two 4-core machines have no room for a takeover.** By arithmetic, the survivors carry every writer's Modbus and every holder's drive, and [in the gap they are full](#why-the-last-were-last). The drive threads' share rises from 39% to over 60%, with more sending.
   So first count what a gateway sends while a copy or its partner is silent, and make that less. Nothing else in the table is as far from its target.
2. **Cores: 4.4 of the 8.0 are drive and Modbus threads,** which is nearly the whole target. A line still sleeps 1,049 times a second, and sending and waking are 37% of all work.
   [A writer's ten wake-ups a cycle](what-a-gateways-cycle-costs.md#where-that-leaves-it) and [a round's ten](writes-keep-a-beat.md#what-is-left) must become fewer. With a process for each node, lines cannot share them.
3. **A write takes 60 ms on a host that is two thirds idle.** [Writes are gathered](writes-keep-a-beat.md#what-is-a-busy-host) when about seven lines share a disk, to spare its wear, and twelve lines showed it too. We did not record which sign called the host busy.
   The fall in syncs and in bytes written is mostly bought by this.
4. **Memory: 660 processes** take 3.4 MiB each. [The floor of this design is 0.8](what-a-revision-costs.md#memory) of the old figure, against a target of 0.6.
5. **The gaps are within twice their limit** on all cores. Their medians still miss by 51 ms for holders and 25 for writers, and in one run of three for a machine.

**Not measured:** the bad networks, a burst, a holder that fails with a gateway, slow disks, memory after applies, 100 paired and 200 unpaired lines, the peak of writes, and three real machines.
