# The gap, measured

*Partly replaced by [the gap, counted again](commands-that-computed-nothing.md): its gaps, which are too short.*

Three designs on the same traffic, and etcd beside them. [Revoking a lease](takeover-by-fence.md) explains the design, and
[Performance](performance-when-holds-counted.md) has the commands and the machine's noise.

Every run had 60 lines of 3, 4 and 5 copies under the standard load, on an otherwise idle virtual machine with 32 AMD EPYC cores, or Intel Xeon where marked †. Each fault struck all 60 holders at once.
The first table is of `9905663`, whose healthy runs took turns with the baseline `c32ab63` and with etcd. The later sections are of `561cb61`, which took over in the same way.
Three figures in a cell are three runs in order. Times are in ms. Every audit of the default design was clean.

![The gap's distribution](gap-counting-holds.svg)

The curves join 16 percentiles of 540 kills, power cuts and stalls for each design, and of 240 kills and stalls for etcd.

## Against the targets

| Case | Target | Baseline | Now | Verdict |
|---|---|---|---|---|
| Any failure, any network: worst | 2,000 | 1,603, healthy only | 183 healthy, 413 busy, 1,212 congested (1,260 of seven kinds on each); 169, 395, 1,239 † | met here; but see below |
| Healthy: p99 | under 200 | 1,507 (540 failures, median 1,403) | **170** (median 165); 166 † | met: no cycle lost |
| One gateway long dead: p99 | under 200 | | 167 (360 failures, worst 168) | met |
| In a tenfold burst: p99 | under 200 | | 169, 174, 174 (360 failures, worst 179) | met |
| Planned handover: worst of 60 | p99 120 | 111, 108, 109; 105, 107, 109 † | 106, **130**, 104; 104, 104, 105 † | **missed** in one run of six |
| Rolling restart: worst of 60 | p99 120 | | 111, 103, 109; 104, 103, 103 † | met. `561cb61` took 123 once † |
| Busy: p99 | 500 | | 359, 353, 354; 349, 345, 355 † | met; but missed in [one earlier run](#one-bad-round-on-the-busy-network) |
| Needless takeovers, healthy | none in 30 line-hours | | none in these runs. At earlier commits, none in [60 line-hours](an-hour-under-load.md) without faults, and 7 in [30](../../docs/several-machines.md) on crowded machines | met on a machine of its own |
| The same, busy | 1 a line-hour | | none in about 5 line-hours, on the two machines | met; but 35 in that earlier round |
| The same, congested | 1 a line-hour | | 2 † in about 5 line-hours, none in the 1 without faults; 85 in 300 of virtual time, at `e4b8c50` | met |
| Congested, no fault: lapses | none | | none in 1 line-hour; **7** in [300 of virtual time](votes-ahead-of-the-fence.md#what-remains), at `e4b8c50` | **missed, rarely** |
| Congested, no fault: gaps | no worse than waiting | | longest 623, 690, 902 and 1,112, 1,124, 618 †, against 1,098, 1,159, 660 at `561cb61`; as many cycles lost | met |
| Bump, % of span: worst | 1 | 0.27 | 0.14 on each network | met; but 3 in that earlier round |
| Writes during a takeover: p99 | 50 | 2 to 33 | 2 to 23, in 42 rounds | met when healthy; **missed** otherwise |
| The same, in a planned handover | 50 | 57, 48, 52; 43, 36, 48 † | 47, 37, 29; 18, 25, 20 † | met |
| The same, in a rolling restart | 50 | | **50.2**, 21, 40; 21, 43, 21 † | **missed** narrowly, in one run of six |
| The holder's disk stalls; every disk; a catch-up; a burst | no cycle lost | | none lost; longest intervals 128, 120, 122, 126 | met |
| Tuned etcd's median over ours | 5 | 0.8 | **6.9** (1,141 over 165) | met |

- **The 2 s** held for a holder that fails by itself. When a gateway dies with it, on a congested network whose queue is full, [about 1 in 5,000](votes-ahead-of-the-fence.md#what-remains) of the worst episodes takes longer in virtual time.
- **A burst has a margin,** since [the threads that drive go first](failures-in-a-burst.md). But the load was short of tenfold after power cuts, when the benchmark's client left 33,000 to 40,000 writes unsent. It is capped by the limit on open files.
- **Writes during a takeover** were a miss until [the fence's save](the-slowest-writes.md) was made cheap. They are still above 50 ms in a burst (43 to 118), when busy (100 to 186) and when congested (460 to 779). With no fault at all, their p99 on those networks is 100 and about 470,
  so no change to the takeover could meet the target there.
- **Writes in a rolling restart** had a p99 of 26 to 38 at `561cb61`, and of 51 to 73 at `e4b8c50`, each on another EPYC machine. To see whether the new point log had slowed them, we ran both commits in turns †: 24, 11 and 9 for the old, and 9, 9 and 7 for the new. So we suspect that machine's disk, and have not shown it.
- **Needless takeovers** at `561cb61` numbered five besides the bad round, and came while the plant was recovering from a round of faults. In the three whose logs we printed, the successor was replaced 0.8, 1.6 and 3.2 s after it took the line. We do not know why.
  [The kind that followed a cut from peers](votes-ahead-of-the-fence.md#a-needless-takeover-mended-on-the-way) is gone.
- **Congested, a holder that is cut from its peers usually loses its lease before it is replaced:** 167 to 196 of 240 windows lapsed in those rounds, though their median gap, about 420, is the shortest of the seven kinds.
- **The handover of 130** was not the handover itself. The 16 longest intervals of that round all began within about 30 ms of each other, 4.2 s after the lines had changed hands, and the window of five seconds counts them.
  We suspect the host, though an idle thread was only 2 ms late. In seven more turns, on [a starved host](performance-when-holds-counted.md#the-machine), `e4b8c50` took 133 to 173 and `9905663` took 120 to 155.
- **The congested network's two gaps of 1.1 s with no fault** † made us suspect [the new pace](the-end-of-congestion.md). In four turns each, the longest were 601, 802, 622 and 601 at `e4b8c50`, and 689, 581, 674 and 636 at `9905663`, so they do not differ there.
  But a setpoint reached its actuator later in every pair: a p99 of 434, 450, 471 and 460, against 430, 429, 425 and 449.
- **The worst healthy gap, 183,** came in the turn in which the host withheld most: *elect* took 74 and *lease* 12, against [the usual](#the-worst-samples) 66 and 1. The worst busy one, 413, spent 300 in *elect*.
  The worst congested one, 1,212, spent 904 there, and the second in turn took over.

etcd 3.4.23 had a 10 ms heartbeat, a 100 ms election timeout and no load. Its medians were 1,003 to 1,071 when a worker was killed or frozen, alone or with a follower, and 1,522 to 1,614 when
the Raft leader died too. Against the best of those the ratio is 6.1. Its harness has no silent power cut.

## One bad round on the busy network

In the first busy run of `561cb61`, the round that cut all 60 holders from their gateways went wrong across the plant. Its median gap was 1,013 and its worst 1,811, where other runs have about 310 and 400.
There were 35 needless takeovers and 213 lapses, and 6,498 writes failed. In the five lines whose logs we printed, the first successor got its lease and was replaced 0.6 to 1.5 s later. The audit was clean. The records were not kept.

Writes suffered as much as leases, so we suspect that all datagrams were held up or lost for a second or so. A bad network is a relay in the benchmark's own process, and the host withheld 48 core-seconds in that turn, against 26 and 18 in the other two.
But an idle thread was only 4 ms late, and we had not printed the relay's own lateness. The network's 200 ms blackout seems to fall in that round in every run, so a collapse of our own, set off by it, is not ruled out; though on virtual time, 1,500 such cuts at every phase of the blackout gave at worst 527 ms and no needless takeover. **The cause is not known.**

To see whether the newer takeover had brought it, we ran the old and the new in turns on a second machine. These runs are in addition to the first three, and do not replace them.

| Busy, 1,260 failures | Median | p99 | Worst | Needless takeovers | The relay was late by | Core-seconds withheld |
|---|---|---|---|---|---|---|
| `bbd53f9` | 307 | 475, 365, 412 | 582 | 2 | 34, 25, 18 | 15, 1, 6 |
| `05c05e4` | 288 | 366, 413, 380 | 474 | none | 19, 23, 17 | 2, 5, 2 |

It did not recur. Since then we have shown that [a plant can starve the relay](the-end-of-congestion.md#what-stopped-the-drill), with just these signs, and that the lateness above left out the wait at its intake. That is now the likely cause.
The relay goes first now, and is still near its limit on this network: in three runs of `e4b8c50` its intake once went unemptied for 582, 293 and 142 ms, and in three of `9905663` for 40, 53 and 25.

## Three designs on three networks

The long lease is `--takeover wait`, which is no longer the baseline's design to the letter: [a promise now ends by the gateway's own stamps](votes-ahead-of-the-fence.md), and its median has gone from 1,402 to 1,153.
The short one adds `--lease-ms 500 --renew-ms 150 --retry-ms 50`. Those two took turns with each other, after the fence's runs and on the same machine. On bad networks the rows are for power cuts, 60 in each run.

| | Long lease | Short lease | Fence |
|---|---|---|---|
| Healthy: median; worst | 1,153; 1,353 | 327; 526 | **166; 170** |
| Busy: medians; worst | 1,202, 1,245, 1,177; 1,399 | 387, 382, 392; 532 | **336, 283, 368; 481** |
| Busy: lapsed leases in those rounds | none | 972, 963, 954 | none |
| Congested: medians; worst | 1,339, 1,316, 1,318; 1,609 | 1,520, 1,527, 1,461; 3,417 | **738, 755, 737; 1,109** |
| Congested: needless takeovers in those rounds | none | 302, 309, 310 | none |
| Congested, 10 s without a fault: lost cycles | 3,164, 3,176, 3,242 | 14,718, 14,679, 14,736 | 3,241, 3,241, 3,171 |
| ...longest gap | 1,098, 1,159, 660 | 2,690, 2,434, 2,429 | 631, 606, 628 |
| ...lapses; needless takeovers, in all | 0; 0 | 18,251; 1,000 | 0; 0 |
| Audits | clean | **G4 broken in all three congested runs** | clean |

**The fence is the default.** It is quickest after a failure on every network, and no worse without one. The short lease looks tolerable only while the network is
healthy: when busy it lapses constantly, and when congested it breaks the 2 s promise with no fault at all, and bumps outputs by up to 70% of span. Its congested figures are those of failed runs.

## The worst samples

`scripts/explain-gaps` splits a gap by the gateway's log and the successor's. *Cycle* runs from the last command to the scan that went unanswered, *elect* until a majority has promised, *fence* until this gateway has closed the
old window, *lease* until the successor has its votes and every gateway's answer, and *drive* until the first command is accepted. The parts are timed in different processes, so one can be a little below zero.

| Healthy | Gap | Cycle | Elect | Fence | Lease | Drive |
|---|---|---|---|---|---|---|
| The median | 166 | 99.6 | 65.5 | 0.0 | 0.8 | 0.2 |
| Run 1: kill, line 17 | 170 | 99.9 | 65.9 | 0.6 | **3.8** | 0.3 |
| Run 1: mute, line 51 | 170 | 99.6 | **68.7** | −0.3 | 1.9 | 0.2 |
| Run 1: mute, line 8 | 169 | 99.5 | **67.8** | −1.3 | **3.6** | 0.0 |
| Run 2: power cut, line 44 | 169 | 99.7 | **67.2** | 0.2 | **2.1** | 0.2 |
| Run 2: mute, line 21 | 169 | 99.7 | 64.7 | −0.1 | **3.5** | 0.1 |
| Run 3: mute, line 58 | 169 | 99.8 | 65.2 | 0.2 | **4.2** | −0.1 |
| In a burst, run 1: stall, line 20 | 180 | 99.3 | **79.3** | −0.4 | 0.9 | 0.8 |
| In a burst, run 2: power cut, line 14 | 179 | 99.0 | **72.8** | −2.4 | **9.2** | 0.2 |

The design's floor is 164: one cycle and four complaints. Each of the worst has one or two steps that took a few ms longer, and none has a second election or a missed cycle. Why a step was slow is below what the logs show;
we suspect sixty simultaneous elections competing for cores.

| Busy | Gap | Cycle | Elect | Fence | Lease | Drive | |
|---|---|---|---|---|---|---|---|
| The median, in run 2 | | 85 | 153 | 11 | 21 | 15 | |
| Run 1: cut from the gateways, line 43 | 1,811 | 60 | **1,695** | −1,297 | 1,328 | 26 | the bad round |
| Run 1: cut from the gateways, line 33 | 1,775 | 84 | **1,610** | −1,136 | 1,179 | 38 | the same |
| Run 3: power cut, line 23 | 481 | 77 | **353** | 18 | 19 | 15 | |
| Run 3: power cut, line 37 | 480 | 86 | **335** | 22 | 17 | 20 | |

In the first two, one successor fenced the gateway about half a second into the gap and never drove it. The parts are timed against the next, which is why *fence* is so far below zero.

| Congested | Gap | Cycle | Elect | Fence | Lease | Drive | |
|---|---|---|---|---|---|---|---|
| The median, in run 2 | | 62 | 520 | 23 | 73 | 32 | |
| Run 3: mute, line 56 | 1,220 | 84 | 671 | 4 | **430** | 31 | |
| Run 1: cut from the gateways, line 3 | 1,165 | 21 | **902** | 15 | 127 | 100 | |
| Run 2: stall, line 25 | 1,165 | 64 | **888** | 5 | 151 | 56 | the second in turn took over |
| Run 2: kill, line 35 | 1,122 | 84 | **871** | 10 | 97 | 60 | the same |
| Run 1: power cut, line 47 | 1,109 | | | | | | no fence fell within it; one window lapsed in that round |
| Run 2: deaf, line 25 | 1,089 | 90 | **863** | 22 | 92 | 22 | |

Here seven tenths of a gap go in being sure that the holder has failed and electing another, which is the price of not taking over at every burst of loss. The worst add a slow election, or a long wait for the last answer.
Asking for the votes beside the fence has halved *lease*, from 130; what is left is the slowest of four gateways' answers. Line 3's gap was counted twice, for its own fault and for the one before, whose five seconds it just touched. That errs against us.

## Earlier and later figures

| | Healthy: median; worst | Busy | Congested | In a burst: worst | |
|---|---|---|---|---|---|
| `a00349c`, and `b584d62` on bad networks | 167; 180 | worst 443 | worst 1,430 | | one handover took 125, and writes' p99 reached 373 in a rolling restart |
| `bbd53f9` | 167; 172 | 304; 458 | 768; 1,299 | 216 | the long lease took 2,074 when congested, and the short one 412 at the median when healthy |
| `561cb61` | 166; 170 | 298; 1,811 | 712; 1,220 | 180 | |
| `05c05e4` | 166; 171, in one run | 288; 474 | | | |
| `e4b8c50` | 166; 174 | 288; 535 | 709; 1,433 | 188 † | the long lease took 1,152 at the median and 1,253 at worst, and the short one 326 and 430 † |
| `9905663` | 165; 183 | 282; 413 | 707; 1,212 | 179 | the long lease took 1,145 and 1,254, and the short one 326 and 430. The plot has these |

Only one short lease has been tried.
