# The gap, measured

Three designs on the same traffic, and etcd beside them. [Revoking a lease](takeover-by-fence.md) explains the design, and
[Performance](../docs/performance.md) has the commands and the machine's noise.

Every run had 60 lines of 3, 4 and 5 copies under the standard load, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each fault struck all 60 holders at once.
The baseline `c32ab63`, etcd and `bbd53f9` took turns, three runs each; three figures in a cell are those runs in order. Times are in ms. Every audit of the default design was clean.

![The gap's distribution](../docs/gap.svg)

The curves join 16 percentiles of 540 kills, power cuts and stalls for each design, and of 240 kills and stalls for etcd.

## Against the targets

| Case | Target | Baseline | Now | Verdict |
|---|---|---|---|---|
| Any failure, any network: worst | 2,000 | 1,604, healthy only | 172 healthy, 458 busy, 1,299 congested (1,260 of seven kinds on each) | met here; but see below |
| Healthy: p99 | under 200 | 1,504 (540 failures, median 1,402) | **169** in each run (median 167) | met: no cycle lost |
| One gateway long dead: p99 | under 200 | | 169 (360 failures, worst 171) | met |
| In a tenfold burst: p99 | under 200 | | 186, 190, 191 (worst **201**); **210** in a fourth run (worst 216) | met in three runs of four |
| Planned handover: worst of 60 | p99 120 | 112, 110, 109 | 105, 107, 106 | met |
| Rolling restart: worst of 60 | p99 120 | | 113, 110, 113 | met |
| Busy: p99 | 500 | | 431, 366, 400 | met |
| Needless takeovers, healthy | none in 30 line-hours | 2 in these runs | none in [60 line-hours](an-hour-under-load.md) without faults; but 2 among these runs' failures, and 7 in [30 line-hours](../docs/several-machines.md) on crowded machines | met on a machine of its own |
| The same, busy | 1 a line-hour | | none in 0.5 line-hours without faults; **4** in about 2 line-hours of failures | missed, if those count |
| The same, congested | 1 a line-hour | | none in about 2.5 line-hours, 0.5 of them without faults | met |
| Congested, no fault: lapses | none | | none in 0.5 line-hours | met |
| Congested, no fault: gaps | no worse than waiting | | longest 580, 670, 742, against 1,065, 704, 951; as many cycles lost | met |
| Bump, % of span: worst | 1 | 0.28 | 0.16 | met |
| Writes during a takeover: p99 | 50 | 3 to 78 | 5 to 23, in 21 rounds | met |
| The same, in a planned handover | 50 | 55, 61, 97 | 27, 29, 28 | met |
| The same, in a rolling restart | 50 | | 30, 22, 20 | met |
| The holder's disk stalls; every disk; a catch-up; a burst | no cycle lost | | none lost; longest intervals 104, 125, 114, 154 | met |
| Tuned etcd's median over ours | 5 | 0.8 | **6.8** (1,128 over 167) | met |

- **The 2 s** held for a holder that fails by itself. When a gateway died during a takeover on a congested network, [a long drill](what-the-drills-found.md#thirty-minutes-on-sixty-lines) passed it by 46 ms.
- **A burst leaves little margin.** The plant then takes 19 cores. One gateway lost a cycle in the third run and six did in the fourth, when an idle thread was woken up to 29 ms late.
  In each of those rounds 39,000 to 54,000 of some 160,000 writes failed. In the fourth run we counted why: all but 34 were never sent, because the benchmark's client had too many unanswered. [Failures in a burst](failures-in-a-burst.md) explains both, and what has changed since.
- **Needless takeovers.** All four on the busy network, and one of the two healthy ones, came in rounds that cut holders from their peers. The other came in a burst. Three more such rounds on the busy network gave two more,
  but the one line whose logs we printed showed none, so the cause is not known. Half a line-hour is too little to judge a congested network by: [Three doubts](takeover-by-fence.md#three-doubts-about-congestion) has 50 line-hours of virtual time.
  Virtual time shows it too. In 48 of 3,000 such cuts on the busy network, the next copy in turn took the line from the first successor, about 130 ms after that one's election. We suspect that voters stop sheltering a claimant as soon as
  one gateway obeys it, while the others' complaints still stand. It has not been mended.
- **Writes during a takeover** were a miss until [the fence's save](the-slowest-writes.md) was made cheap. They are still above 50 ms in a burst (136 to 246), when busy (100 to 186) and when congested (469 to 783). With no fault at all, their p99 on those networks is 102 and about 470.
- **Congested, a holder that is cut from its peers usually loses its lease before it is replaced:** 182 to 193 of 240 windows lapsed in those rounds, though their median gap, 463, is the shortest of the seven kinds.

etcd 3.4.23 had a 10 ms heartbeat, a 100 ms election timeout and no load. Its medians were 964 to 1,124 when a worker was killed or frozen, alone or with a follower, and 1,554 to 1,582 when
the Raft leader died too. Against the best of those the ratio is 5.8. Its harness has no silent power cut.

## Three designs on three networks

The long lease is `--takeover wait`, and on the healthy network it is the baseline. The short one adds `--lease-ms 500 --renew-ms 150 --retry-ms 50`. Those two took turns with each other on a second machine
of the same kind, and our time ran out before their third busy run. On bad networks the rows are for power cuts, 60 in each run.

| | Long lease | Short lease | Fence |
|---|---|---|---|
| Healthy: median; worst | 1,402; 1,604 | 412; 517 | **167; 172** |
| Busy: medians; worst | 1,441, 1,447; 1,644 | 464, 543; 950 | **312, 306, 308; 406** |
| Busy: lapsed leases in those rounds | none | 1,224, 1,626 | none |
| Congested: medians; worst | 1,600, 1,664, 1,620; 2,074 | 1,601, 1,492, 1,492; 3,593 | **787, 808, 803; 1,208** |
| Congested: needless takeovers in those rounds | 8, 8, 8 | 305, 324, 270 | none |
| Congested, 10 s without a fault: lost cycles | 3,247, 3,214, 3,294 | 14,771, 14,849, 14,821 | 3,134, 3,196, 3,291 |
| ...longest gap | 1,065, 704, 951 | 2,215, 2,296, 2,470 | 580, 670, 742 |
| ...lapses; needless takeovers, in all | 0; 1 | 17,486; 969 | 0; 0 |
| Audits | clean | **G4 broken in all three congested runs** | clean |

**The fence is the default.** It is quickest after a failure on every network, and no worse without one. The short lease looks tolerable only while the network is
healthy: when busy it lapses constantly, and when congested it breaks the 2 s promise with no fault at all, and bumps outputs by up to 71% of span. Its congested figures are those of failed runs.

The long lease's 2,074 ms passed the audit, as 2,046 and 2,091 had in earlier runs. A gap begins at the last cycle *before* the fault, which on that network can be several cycles earlier, while G4 counts from the fault.
The audit's test `output_must_resume_within_two_seconds_of_the_fault` holds it to that.

## The worst samples

`scripts/explain-gaps` splits a gap by the gateway's log and the successor's. *Cycle* runs from the last command to the scan that went unanswered, *elect* until a majority has promised, *fence* until this gateway has closed the
old window, *lease* until the successor has its certificate, which takes every gateway's answer, and *drive* until the first command is accepted. The parts are timed in different processes, so one can be a little below zero.

| Healthy | Gap | Cycle | Elect | Fence | Lease | Drive |
|---|---|---|---|---|---|---|
| The median | 167 | 99.6 | 65.6 | 0.1 | 1.3 | 0.3 |
| Run 1: mute, line 47 | 172 | 99.5 | 66.5 | −0.1 | **6.0** | 0.1 |
| Run 3: kill, line 40 | 172 | 99.5 | **71.5** | −0.2 | 1.8 | 0.0 |
| Run 2: deaf, line 26 | 171 | 99.5 | 65.7 | 0.2 | **5.7** | 0.3 |
| Run 2: deaf, line 11 | 171 | 99.2 | 66.4 | −0.1 | **4.9** | 0.5 |
| Run 3: cut from the gateways, line 3 | 171 | 99.6 | 65.5 | 0.2 | **5.6** | 0.3 |
| Run 3: power cut, line 53 | 171 | 99.7 | **69.4** | 0.1 | 1.6 | 0.0 |

The design's floor is 164: one cycle and four complaints. Each of the worst has a single step that took 4 to 6 ms longer, and none has a second election or a missed cycle. Why that step was slow is below what the logs show.
An idle thread was as late as that only in the last one's round, so we suspect sixty simultaneous elections competing for cores.

| Congested | Gap | Cycle | Elect | Fence | Lease | Drive | |
|---|---|---|---|---|---|---|---|
| The median, in run 2 | | 64 | 523 | 24 | 130 | 33 | |
| Run 2: cut from the gateways, line 50 | 1,299 | 64 | **869** | 22 | **331** | 14 | |
| Run 2: kill, line 14 | 1,279 | 71 | **917** | 20 | **262** | 9 | the second in turn took over |
| Run 1: mute, line 4 | 1,216 | 87 | **777** | 20 | **325** | 8 | |
| Run 3: power cut, line 44 | 1,208 | 71 | 536 | 21 | **562** | 19 | |
| Run 1: cut from the gateways, line 35 | 1,184 | 80 | 421 | 30 | **581** | 71 | |

Here two thirds of a gap go in being sure that the holder has failed and electing another, which is the price of not taking over at every burst of loss. The worst add a slow election, a long wait for the last gateway's answer, or both.
The gaps of 1,299 and 1,216 were each counted twice, for their own fault and for the one before, whose five seconds they just touched. That errs against us.

## Earlier figures

At `a00349c` the healthy p99 was 171 and the worst 180, one handover took 125, and writes' p99 reached 134 in handovers and 373 in a rolling restart. At `b584d62` the worst was 443 when busy and 1,430 when congested.
Only one short lease has been tried.
