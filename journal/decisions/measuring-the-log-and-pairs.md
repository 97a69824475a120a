# Measuring the log and pairs

## The problem

The log had replaced the write path and gateways had got partners, but every published figure was older. The development machine, at a load of 80, could time neither.
So three batches ran on fresh 32-core virtual machines, with release builds: single runs of e847855e, to find misses early; single runs of 990d20a4 with the new `leaders` cases added; and three turns of a22704c0 against 0.1.0.
Later fixes to the log and to pairs were not measured, nor was any change's own share. Only summaries of the runs were kept.

## The log

All 18 audits of [the three turns](../../results/before-quick-takeovers.csv) were clean, and no ordinary write failed. Figures are in the order of the turns.

| | 0.1.0 | a22704c0 | Aim | Verdict |
|---|---|---|---|---|
| Median gap, ms: healthy | 167, 168, 167 | 124, 124, 124 | no longer | met |
| lossy | 324, 354, 359 | 241, 229, 217 | no longer | met |
| congested | 830, 843, 863 | 757, 812, 759 | no longer | met |
| Cores: healthy | 9.5, 9.1, 9.5 | 10.1, 9.2, 9.1 | lower | **not shown** |
| lossy | 11.8, 12.3, 11.2 | 12.2, 11.5, 12.9 | lower | **missed** |
| congested | 10.3, 13.1, 12.0 | 12.6, 13.6, 12.7 | lower | **missed** |
| Healthy write, p99, ms | 7.1, 9.8, 7.8 | 60.3, 6.6, 6.0 | lower | **in two turns of three** |
| Median write, ms: healthy | 3.5, 3.3, 3.5 | 3.5, 3.1, 3.1 | | |
| lossy | 7.7, 10.9, 8.5 | 5.1, 4.8, 7.7 | | |
| congested | 195, 223, 196 | 157, 185, 128 | at most 1.3 times | met: 0.8 |
| Peak, single writes a second | 15,653, 12,730, 9,949 | 16,138, 16,694, 14,959 | | higher in each turn |
| Peak, batches | 5,824, 3,460, 3,399 | 4,264, 4,622, 3,607 | | unclear |
| Healthy MiB | 1,593, 1,591, 1,592 | 2,191, 2,192, 2,189 | | **38% more** |
| Seconds that the cores waited for the host | 16, 491, 116 | 217, 277, 362 | | |

The shorter gaps are not the log's doing: [they were there before it](measuring-0-2.md), when memory was 1,719 MiB.
Memory was about 1,920 MiB in the short healthy trials and 2,190 after 65 s here. Those are different commits, and no run was long enough to show where it levels off.
The turn with a p99 of 60 ms also had a needless takeover, during the peak of batches, and the machine was up to 29 ms late. The host may be the cause; that is not shown.

[The first trial](../../results/trials-of-the-log.csv) had peaks of 11,577 and 12,766 single writes, and of 4,548 and 2,956 batches. We called the latter a loss of 35%, too soon: 0.1.0 alone ranges from 3,399 to 5,824.

## The pause when the leader dies

We could have timed the first "saved" after the death. But writes arrive at random, 20 ms apart on average, and that wait alone would use most of an aim of 150 ms at p99.
So a sample is the longest that any write at another copy waited. It understates the pause by the wait for the first write, and on a bad network it includes that network's ordinary tail.

| Median / longest, ms | Trial, 120 deaths | The three turns, 60 each |
|---|---|---|
| Healthy, kill | 74 / 128 | 67 / 115, 68 / 134, 73 / 107 |
| Healthy, power cut | 74 / 109 | 71 / 100, 67 / 109, 129 / **160** |
| Congested, kill | 1,046 / **2,022** | 970 / 1,748, 1,194 / **2,056**, 1,078 / 1,945 |
| Congested, power cut | 1,030 / 1,503 | 1,105 / 1,729, 1,003 / 1,564, 995 / **4,010** |

The trial's p99 were 124, 106, 1,895 and 1,494, within the aims of 150 and 2,000. Of 60 samples the p99 is the longest, so three rounds of twelve missed.
In the turns the deaths came after other faults, and on the congested network with a recipe in flight. The 4 s were not traced.

## Pairs

[Every run](../../results/pairs.csv), in order, on two networks. A gap is too long from 200 ms, or from 2 s if congested.

| Lines | Run | Gaps that were too long | Redundant within, s | Also |
|---|---|---|---|---|
| 60 | healthy, after 65 s | of 60 each: 5 killed writers, 8 frozen ones, 50 power cuts, 3 frozen machines | 6.9 | 9,258 writes failed in the power cut |
| 60 | burst | 41 of 60 | | **failed:** no idle core, and then no more open files, at a hard limit of 20,000. Its memory figure is void |
| 60 | congested | up to 11.6 s | 45 | **G4 broken,** 246 watchdog trips. The relay was 14.7 s late |
| 60 | healthy, after 60 s | of 60 each: 1 killed writer, 50 power cuts, 2 frozen machines | 6.0 | 4,784 writes failed in the power cut, 4,761 of them never sent |
| 18 | healthy | 0 of 324 | 2.4 | no write failed |
| 18 | burst | 0 of 108 | 6.2 | 32,376 writes failed, 30,945 of them never sent |
| 18 | congested | 0 of 324 | 6.2 | too few to show a rate of 1 in 1,000 |
| 60 | power cuts spread over 5 s, after 8 s, on a22704c0 | 59 of 180 | 6.6 | 10,667 writes failed, 10,631 of them never sent |

No clean run stopped a motor or tripped a watchdog. Their largest bump was 0.48% of span, where noise alone gave up to 0.15%. Draining a machine has no case, and was not measured.
The first and fourth runs had one round, so they struck only one machine, and froze it just after its power cut had moved its writers away. That flatters the freeze.

We went to 18 lines because a burst wants 1,024 open files for each.
Our guess for the power cuts was the cost of killing some 220 processes at one instant on one computer. **Spreading them out did not cure it:** the median fell to 181 ms, but the longest was still 880.
Still untested: that the hundreds of routing rules which play a power cut slow every packet, that starting processes starve the others, or that the fault is Baton's.
Two leads, both on 60 lines only. Killing writers caused four needless takeovers in each run. And one gap of 601 ms began 847 ms after the kill, at g1, whose window closed 220 ms into it.

## What each option cost before the log

This stood in the guide to benchmarks. Its writes took the old path.

These figures are of earlier releases. The adapters and Modbus have changed since, and were not measured again.

`scripts/measure-options target/release/baton` runs two lines of three copies with each option in turn, three times round: 15 s of the
standard load, then two kills of each holder. **The machine was busy** (32 cores, a load average of 25 to 72 from other work), so the tails are rough.
Figures are medians of the three runs, with the range of the CPU's. Lost cycles are their sum. All 15 audits were clean. These gaps count a `hold` as a cycle, and the load had no recipe.

| For each line | Copies, % of a core | Gateways, % | MiB | Write p50 / p99, ms | Input age p99, ms | Lost cycles | Worst gap after a kill, ms | Machine late p99, ms |
|---|---|---|---|---|---|---|---|---|
| None | 7.1 (6.6 to 7.2) | 2.0 (1.9 to 2.2) | 23 | 1.8 / 5.0 | 1.6 | 0 | 167 | 0.6 |
| `--modbus` | 6.9 (6.8 to 7.3) | 14.0 (12.4 to 15.2) | 54 | 1.8 / 4.1 | 1.9 | 0 | 167 | 0.4 |
| `--tls` | 7.4 (6.9 to 7.8) | 2.0 (2.0 to 2.1) | 23 | 1.9 / 17.5 | 1.7 | 0 | 167 | 0.5 |
| `--scrape` | 6.7 (6.5 to 6.9) | 1.9 (1.5 to 2.1) | 23 | 1.7 / 5.3 | 2.7 | 0 | 166 | 0.6 |
| `--watchers 10` | 8.1 (7.4 to 8.6) | 2.1 (1.8 to 2.1) | 23 | 1.7 / 5.3 | 1.6 | 0 | 167 | 0.5 |

Scraping and the CPU that TLS takes are lost in the noise, and so is its effect on writes: their p99 ranged from 2.7 to 288.2 ms without it.
`--modbus` is a hard case, since every sensor is polled in every cycle. The devices' own work is left out, and so is the simulated process, which the gateways carry in the other rows.

OPC UA and MQTT need clients that are not ours, so `scripts/measure-adapters` measures them. These are single runs of 20 s, of the test build
and at a load average near 75: compare them only with their own first row.

| For each line | Copies and adapters, % of a core | MiB | Write p50 / p99, ms | Lost cycles |
|---|---|---|---|---|
| None | 5.6 | 20 | 3.9 / 20.5 | 0 |
| `--opcua`, no client | 6.7 | 49 | 4.1 / 16.2 | 0 |
| `--opcua`, 5,000 items subscribed | 9.0 | 78 | 3.9 / 17.1 | 0 |
| `--opcua`, 50,000 items | 16.2 | 174 | 4.7 / 27.8 | 0 |
| `--mqtt`, to Mosquitto | 8.9 | 69 | 3.6 / 19.3 | 0 |
