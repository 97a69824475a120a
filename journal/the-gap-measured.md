# The gap, measured

Three designs on the same traffic, and etcd beside them. [Revoking a lease](takeover-by-fence.md) explains the design, and
[Performance](../docs/performance.md) has the commands.

Every run had 60 lines of 3, 4 and 5 copies under the standard load, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each fault struck all 60 holders at once.
Designs took turns, three runs each; three figures in a cell are those runs in order. The healthy network was measured at `a00349c`, the bad ones at `b584d62`, and the baseline
is `c32ab63`. Later changes to the lease protocol have not been timed here. Times are in ms. Every audit of the default design was clean.

![The gap's distribution](../docs/gap.svg)

The curves join 16 percentiles of 540 kills, power cuts and stalls for each design, and of 240 kills and stalls for etcd.

## Against the targets

| Case | Target | Baseline | Now | Verdict |
|---|---|---|---|---|
| Any failure, any network: worst | 2,000 | 1,603, healthy only | 180 healthy, 443 busy, 1,430 congested | met |
| Healthy: p99 | under 200 | 1,505 (540 failures, median 1,402) | **171** (1,260 of seven kinds, median 167) | met: no cycle lost |
| One gateway long dead: p99 | under 200 | | 169, 167, 169 (360 failures, worst 171) | met |
| In a tenfold burst: p99 | under 200 | | 178, 179, 183 (360 failures, worst 186) | met |
| Planned handover: worst of 60 | p99 120 | 109, 110, 108 | 111, 112, **125** | missed by 5 in one run |
| Rolling restart: worst | p99 120 | | 108, 117, 118 | met |
| Busy: p99 | 500 | | 388, 368 (two runs, 840 failures) | met |
| Needless takeovers, healthy | none in 30 line-hours | 2 in these runs | 1 in these runs; **7** in [30 line-hours](../docs/several-machines.md) on crowded machines | missed |
| The same, busy | 1 a line-hour | | none, but in only 0.3 line-hours without faults | too short to say |
| The same, congested | 1 a line-hour | | 1 in 0.5 line-hours without faults; none among 720 failures | missed, on one event |
| Congested, no fault: lapses | none | | none in 0.5 line-hours | met |
| Congested, no fault: gaps | no worse than waiting | | as many cycles lost, but the longest gap was longer by 40, 142 and 135 | half met |
| Bump, % of span: worst | 1 | 0.24 | 0.12 | met |
| Writes during a takeover: p99 | 50 | 3.5 to 63 | 5 to 46 in 19 rounds of 21; **71 and 87** with the holder cut from its gateways | missed in two rounds |
| The same, in a planned handover | 50 | 50, 88, 57 | 50, **63, 134** | missed |
| The holder's disk stalls; every disk; a catch-up; a burst | no cycle lost | | none lost; longest intervals 106, 134, 139, 119 | met |
| Tuned etcd's median over ours | 5 | 0.8 | **6.8** (1,135 over 167) | met |

Writes during a takeover are also far above 50 ms in a rolling restart (55 to 373), in a burst (515 to 751) and on bad networks, where even without a fault their p99 is 102 when
busy and about 480 when congested. The bursts fell short of tenfold in writes: see [Performance](../docs/performance.md).

etcd 3.4.23 had a 10 ms heartbeat, a 100 ms election timeout and no load. Its medians were 964 to 1,081 when a worker was killed or frozen, alone or with a follower, and 1,471 to 1,635 when
the Raft leader died too. Against the best of those the ratio is 5.8. Its harness has no silent power cut.

## Three designs on three networks

The long lease is `--takeover wait`, and on the healthy network it is the baseline. The short one adds `--lease-ms 500 --renew-ms 150 --retry-ms 50`.
On bad networks the rows are for power cuts, 60 in each run.

| | Long lease | Short lease | Fence |
|---|---|---|---|
| Healthy: median; worst | 1,402; 1,603 | 412; 517 | **167; 180** |
| Busy: medians; worst | 1,446 to 1,458; 1,659 | 415 to 430; 648 | **303 to 305; 368** |
| Busy: lapsed leases in those rounds | none | 1,511 to 1,602 | none |
| Congested: medians; worst | 1,636 to 1,678; 2,091 | 1,722 to 1,768; 4,330 | **808 to 832; 1,430** |
| Congested: needless takeovers in those rounds | 9, 4, 7 | 279, 289, 299 | none |
| Congested, 10 s without a fault: lost cycles | 3,246, 3,257, 3,180 | 15,963, 15,720, 15,725 | 3,197, 3,182, 3,229 |
| ...longest gap | 718, 657, 848 | 3,178, 3,310, 3,674 | 758, 799, 983 |
| ...lapses; needless takeovers, in all | 0; 0 | 15,979; 1,006 | 0; 1 |
| Audits | clean | **G4 broken in all three congested runs** | clean |

**The fence is the default.** It is quickest after a failure on every network, and its price is a somewhat longer worst gap on a congested one. The short lease looks tolerable only while the network is
healthy: when busy it lapses constantly, and when congested it breaks the 2 s promise with no fault at all, and bumps outputs by up to 97% of span. Its congested figures are those of failed runs.
The long lease also passed 2 s in two congested runs (2,046 and 2,091), with a bump of 3% in one. The audit did not count those gaps against G4, and we did not keep the records to see why.

## The worst samples

We kept summaries, not logs, so these are located rather than explained. Each is the longest wait at one gateway of one line.

| Run | Gap | Fault | Where | The machine's worst lateness in that case |
|---|---|---|---|---|
| 2 | 180 | kill | line 12, g1 | 1.0 |
| 1 | 174 | cut from the gateways | line 25, g2 | 1.6 |
| 1 | 173 | kill | line 2, g4 | 5.9 |
| 1 | 172 | kill | line 57, g2 | 5.9 |

The design's floor is 164: one cycle and four complaints. So the worst has 16 ms to account for and the median 3, and none shows the extra cycle of the old 268 ms samples.
An idle thread was never woken more than 8.4 ms late in the default design's runs, which could cover the last two samples but not the first two. Sixty simultaneous elections competing for cores is our guess.
The 125 ms handover came in the run in which the host withheld most from the machine: 165 core-seconds, against 8 and 36.

The one needless takeover on the healthy network came while holders were cut from their peers. It lost no cycle, and its cause is not known.

## What is missing

The third busy run was cut off by our own time limit. The congested runs had four kinds of failure: kill, power cut, stall, and cut from the gateways. A busy network blacks out once a minute,
so a 10 s case often misses it. Only one short lease was tried.
