# The gap, measured

Three designs on the same traffic, and etcd beside them. [Revoking a lease](takeover-by-fence.md) explains the design, and
[Performance](../docs/performance.md) has the commands and the machine's noise.

Every run had 60 lines of 3, 4 and 5 copies under the standard load, on an otherwise idle virtual machine with 32 AMD EPYC cores, or Intel Xeon where marked †. Each fault struck all 60 holders at once.
The first table is of `e4b8c50`, whose kills, power cuts, stalls and handovers took turns with the baseline `c32ab63`. etcd's figures and the later sections are of `561cb61`, which took over in the same way.
Three figures in a cell are three runs in order. Times are in ms. Every audit of the default design was clean.

![The gap's distribution](../docs/gap.svg)

The curves join 16 percentiles of 540 kills, power cuts and stalls for each design, and of 240 kills and stalls for etcd.

## Against the targets

| Case | Target | Baseline | Now | Verdict |
|---|---|---|---|---|
| Any failure, any network: worst | 2,000 | 1,602, healthy only | 174 healthy, 535 busy, 1,433 congested (1,260 of seven kinds on each) | met here; but see below |
| Healthy: p99 | under 200 | 1,505 (540 failures, median 1,402) | **168** (median 166) | met: no cycle lost |
| One gateway long dead: p99 | under 200 | | 168 (360 failures, worst 171) | met |
| In a tenfold burst †: p99 | under 200 | | 170, 171, 187 (360 failures, worst 188) | met |
| Planned handover: worst of 60 | p99 120 | 108, 111, 108 | 103, 104, 104 | met |
| Rolling restart: worst of 60 | p99 120 | | 107, 118, 105; and 103 three times † | met. `561cb61` took 123 once † |
| Busy: p99 | 500 | | 459, 390, 373 | met; but missed in [one earlier run](#one-bad-round-on-the-busy-network) |
| Needless takeovers, healthy | none in 30 line-hours | 2 in these runs | none in these runs. At earlier commits, none in [60 line-hours](an-hour-under-load.md) without faults, and 7 in [30](../docs/several-machines.md) on crowded machines | met on a machine of its own |
| The same, busy | 1 a line-hour | | none in about 2.5 line-hours | met; but 35 in that earlier round |
| The same, congested | 1 a line-hour | | 2 in about 2.5 line-hours, one of them in the 0.5 without faults; 85 in 300 of virtual time | met |
| Congested, no fault: lapses | none | | none in 0.5 line-hours; **7** in [300 of virtual time](votes-ahead-of-the-fence.md#what-remains) | **missed, rarely** |
| Congested, no fault: gaps | no worse than waiting | | longest 798, 668, 676, against 1,098, 1,159, 660 at `561cb61`; as many cycles lost | met |
| Bump, % of span: worst | 1 | 0.28 | 0.12 healthy, 0.11 busy, 0.13 congested | met; but 3 in that earlier round |
| Writes during a takeover: p99 | 50 | 3 to 96 | 4 to 13, in 21 rounds | met when healthy; **missed** otherwise |
| The same, in a planned handover | 50 | 71, 128, 55 | 36, 29, 30 | met |
| The same, in a rolling restart | 50 | | **73, 64, 51**; and 9, 9, 7 † | **missed** on one machine of two |
| The holder's disk stalls; every disk; a catch-up; a burst † | no cycle lost | | none lost; longest intervals 103, 115, 118, 136 | met |
| Tuned etcd's median over ours | 5 | 0.8 | **6.9** (1,144 over 166) | met |

- **The 2 s** held for a holder that fails by itself. When a gateway dies with it, on a congested network whose queue is full, [about 1 in 5,000](votes-ahead-of-the-fence.md#what-remains) of the worst episodes takes longer in virtual time.
- **A burst has a margin,** since [the threads that drive go first](failures-in-a-burst.md). But the load was short of tenfold after power cuts, when the benchmark's client left 33,000 to 37,000 writes unsent. It is capped by the limit on open files.
- **Writes during a takeover** were a miss until [the fence's save](the-slowest-writes.md) was made cheap. They are still above 50 ms in a burst (40 to 110), when busy (116 to 353) and when congested (467 to 814). With no fault at all, their p99 on those networks is 104 and about 470,
  so no change to the takeover could meet the target there.
- **Writes in a rolling restart** had a p99 of 26 to 38 at `561cb61`, on another EPYC machine. To see whether the new point log had slowed them, we ran both commits in turns †: 24, 11 and 9 for the old, and 9, 9 and 7 for the new. So we suspect that machine's disk, and have not shown it.
- **Needless takeovers** at `561cb61` numbered five besides the bad round, and came while the plant was recovering from a round of faults. In the three whose logs we printed, the successor was replaced 0.8, 1.6 and 3.2 s after it took the line. We do not know why.
  [The kind that followed a cut from peers](votes-ahead-of-the-fence.md#a-needless-takeover-mended-on-the-way) is gone.
- **Congested, a holder that is cut from its peers usually loses its lease before it is replaced:** 179 to 195 of 240 windows lapsed in those rounds, though their median gap, about 415, is the shortest of the seven kinds.
- **The worst busy gap, 535,** came in the first round of kills, in a run whose relay once went 582 ms without emptying its intake. The logs of these runs were not kept, so the samples that are explained below are those of `561cb61`.

etcd 3.4.23 had a 10 ms heartbeat, a 100 ms election timeout and no load. Its medians were 983 to 1,139 when a worker was killed or frozen, alone or with a follower, and 1,500 to 1,559 when
the Raft leader died too. Against the best of those the ratio is 5.9. Its harness has no silent power cut.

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
The relay goes first now, and is still near its limit on this network: in the three latest runs its intake once went unemptied for 582, 293 and 142 ms.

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
| `e4b8c50` | 166; 174 | 288; 535 | 709; 1,433 | 188 † | the long lease took 1,152 at the median and 1,253 at worst, and the short one 326 and 430 †. The plot has these |

Only one short lease has been tried.
