# What the fixes of 0.3.0 cost

The fixes were kept whatever they cost, so they were measured together, and not one by one. Release 0.2.0 (`9bb2423c`) and `cfa6bd36` ran in turn on an otherwise idle machine of 32 cores.
That commit lacks the fixes of masters and alarms, and those that tests of the fixes led to.

```sh
baton bench --lines 60 --copies mixed --case steady,kill,stall --seconds 25 --rounds 1 --json
```

| Run | Cores | MiB | Gap, median and worst of 120, ms | Saved write, median and p99, ms | Seconds that its cores waited for the host |
|---|--:|--:|---|---|--:|
| old | 9.10 | 1,612 | 108, 168 | 3.1, 5.7 | 3.0 |
| new | 10.10 | 1,757 | 105, 152 | 3.2, 12.8 | 1.3 |
| old | 9.02 | 1,611 | 104, 138 | 3.0, 5.5 | 1.4 |
| new | 10.64 | 1,756 | 115, 168 | 3.4, 29.4 | 11.0 |
| old | 10.03 | 1,616 | 106, 145 | 3.4, 7.9 | 2.4 |
| new | 9.51 | 1,758 | 106, 165 | 3.0, 5.6 | 0.8 |

Every audit was clean, and no write of the steady case failed. Memory has risen by 9%. The median of cores has risen by 11%, though the ranges overlap. The gap is no different.
The slowest writes were worse in two runs of three. That is not traced. A guess is that records are now synced as they come, and not once a second.

## With the later fixes

The same command compared 0.2.0 with `a003ade8`, which has witnesses, meanings and the waiting alarms too.

| Run | Cores | MiB | Gap, median and worst of 120, ms | Saved write, median and p99, ms | Seconds that its cores waited for the host |
|---|--:|--:|---|---|--:|
| old | 9.33 | 1,613 | 123, 197 | 3.2, 6.0 | 15.8 |
| new | 10.06 | 1,802 | 116, 187 | 3.2, 5.9 | 1.1 |
| old | 8.50 | 1,610 | 105, 134 | 2.8, 4.8 | 0.3 |
| new | 9.60 | 1,802 | 105, 166 | 3.0, 5.5 | 0.3 |
| old | 8.14 | 1,610 | 103, 138 | 2.6, 4.6 | 0.2 |
| new | 9.31 | 1,801 | 105, 167 | 2.9, 5.3 | 0.6 |

Every audit was clean, and no write of the steady case failed. Memory has risen by 12%, and the median of cores by 13%. In the two quiet pairs, the worst gap was 30 ms longer, and the writes' p99 0.7 ms.
The long tails of the first comparison did not recur. The guess about them was wrong: a count of syncs matched 0.2.0's.

## With checkpoints, waiting records and the refusal of overload

The first command compared 0.2.0 with `9439e7f3`. Each run went on with `--seconds 6 --recipe-in-flight --case steady,kill --network congested`. A cell has the three runs in order. Every audit was clean, and no write failed.

| | Old | New |
|---|---|---|
| Cores | 8.75, 8.61, 8.29 | 10.17, 10.37, 9.56 |
| MiB | 1,612, 1,610, 1,611 | 1,827, 1,827, 1,828 |
| Gap after a kill, median, ms | 109, 108, 104 | 120, 122, 106 |
| The worst | 167, 160, 140 | 185, 161, 144 |
| Saved write, p99, ms | 5.2, 5.1, 5.0 | 6.3, 8.2, 5.5 |
| Congested: gap, median | 713, 703, 716 | 721, 714, 690 |
| The worst | 1,141, 1,093, 1,037 | 1,078, 1,123, 1,060 |
| Congested: a write's p99 through the kill | 792, 715, 769 | 1,156, 1,117, 1,006 |
| Seconds that its cores waited for the host | 14.6, 19.2, 7.2 | 2.5, 3.7, 0.9 |

Cores have risen by 18%, and memory by 13%. Writes through a congested takeover are 45% slower, which is not traced.

### Sixty paired lines

These compared 0.2.0 with `04148f3f`.

```sh
baton bench --json --lines 60 --paired --networks 2 --modbus --rounds 1 --seconds 8 --case steady,apply-plant,change-copies
```

| | Old | New |
|---|---|---|
| Cores | 13.15, 11.74, 11.90 | 14.33, 14.48, 14.51 |
| Needless takeovers with no fault | 0, 0, 0 | 2, 1, 3 |
| An apply to all lines, s | 37, 31, 31 | 27, 25, 27 |
| Its worst gap, ms | 301, 164, 157 | 328, 208, 485 |
| Its lost cycles | 42, 0, 0 | 31, 1, 8 |
| Changes of copies: worst gap, ms | 606, 187, 203 | 437, 702, 699 |
| Seconds that its cores waited for the host | 114.4, 0.5, 0.9 | 1.0, 0.8, 1.3 |

No promise was broken, and no write failed. All six runs ended in under 145 s, but **all six failed**: the benchmark gave a new copy an address that another line had, so not every line changed. That [is fixed](../bugs/a-guest-had-another-lines-address.md).

The needless takeovers with no fault were, as far as later runs show, [lines that went home after their first election](../bugs/the-benchmark-counted-a-way-home.md). The longer gaps are not traced. One guess is that `apply` now takes more cores at once.

### Sixty changes of copies at once

The same command compared 0.2.0 with `689c3dcc`, both with guests' addresses that no line has, and with a limit of 210 s.

| | Old | New |
|---|---|---|
| `change-copies` ended after, s | over 135, 129, 112 | over 157, 158, 163 |
| Its worst gap, ms | -, 1,815, 1,595 | not known |
| Its needless takeovers | -, 84, 75 | not known |
| Seconds that its cores waited for the host | 526, 17, 2 | 190, 31, 71 |

**No run succeeded.** Four were stopped at the limit, and gave no report. In the other two a line's change was refused, because another held the lock on the plant's credentials: the benchmark runs sixty changes side by side in one directory.
The machine was 85% busy in those two. So long gaps under this load are not new, but it is not known whether they have grown, or whether the new version would have ended.

## All three networks

The guides still gave the figures of 0.2.0. So it took three turns with `d7a7775b`, at the three commands of [Performance](../../docs/performance.md#reproducing-it), on a fresh machine of 32 cores.
Later fixes were not measured. [Every run](../../results/release-0-3.csv) is kept; the checkouts had no history, so labels and commits were filled in afterwards. The rows that the file lacks are from the JSON reports, which were not kept.

All 18 runs ended, with clean audits. A cell has the three turns in order. Times are in ms.

| | Old | New |
|---|---|---|
| Seconds that its cores waited for the host | **2,121**, 5, 2 | **436**, 2, 10 |
| Seconds that the turn took | 217, 176, 178 | 189, 181, 178 |
| **Healthy:** the machine's lateness | 53, 4, 9 | 91, 44, 4 |
| Gap, median | 186, 103, 103 | 156, 103, 103 |
| p99 | 409, 136, 138 | 305, 147, 167 |
| The worst | 453, 144, 149 | 316, 165, 185 |
| Needless takeovers | 1, 0, 0 | 5, 0, 0 |
| Cores | 15.06, 8.78, 8.52 | 13.65, 9.79, 10.21 |
| MiB | 1,681, 1,595, 1,593 | 1,890, 1,878, 1,876 |
| On time, % | 96.5, 100, 100 | 98.25, 100, 100 |
| Saved write, median | 197.2, 2.9, 2.8 | 10.1, 2.9, 3.2 |
| p99 | 1,349.6, 5.7, 5.2 | 40.8, 5.2, 6.1 |
| p99 through the kill | 1,470, 49, 95 | 1,081, 69, 78 |
| Failed writes, all in `power-cut` | 8,730, 0, 0 | 18,530, 0, 0 |
| Pause at the leader's death, median | 330, 65, 66 | 169, 71, 71 |
| The longest | 478, 107, 103 | 449, 110, 104 |
| **Lossy:** the machine's lateness | 86, 4, 4 | 11, 4, 2 |
| Gap, median | 268, 159, 168 | 169, 167, 186 |
| p99 | 403, 274, 297 | 292, 281, 343 |
| The worst | 529, 275, 298 | 317, 300, 357 |
| Needless takeovers | 10, 0, 0 | 1, 0, 0 |
| Cores | 13.64, 11.58, 11.26 | 12.47, 12.37, 14.11 |
| MiB | 1,863, 1,599, 1,600 | 1,876, 1,874, 1,893 |
| On time, % | 52.0, 100, 100 | 100, 100, 96.7 |
| Saved write, p99 | 11,501.9, 15.5, 16.4 | 16.9, 15.1, 39.0 |
| p99 through the kill | 6,131, 127, 134 | 231, 192, 178 |
| Failed writes | 19,194, 0, 0 | 0, 0, 0 |
| **Congested:** the machine's lateness | 58, 7, 3 | 6, 5, 5 |
| Gap, median | 760, 715, 698 | 685, 700, 674 |
| p99 | 1,215, 991, 1,046 | 1,079, 1,121, 1,003 |
| The worst | 1,381, 1,001, 1,150 | 1,157, 1,206, 1,147 |
| Needless takeovers | 2, 0, 1 | 0, 0, 0 |
| Cores | 14.39, 11.36, 10.74 | 11.68, 12.06, 11.96 |
| MiB | 1,720, 1,695, 1,698 | 1,981, 1,969, 1,990 |
| On time, % | 19.3, 20.0, 21.5 | 19.5, 20.3, 17.5 |
| Saved write, p99 | 1,686.1, 441.9, 460.6 | 457.4, 454.8, 443.2 |
| p99 through the kill | 6,503, 778, 740 | 1,088, 1,086, 1,050 |
| Failed writes | 3,415, 0, 0 | 0, 0, 0 |
| Pause at the leader's death, median | 1,097, 978, 1,008 | 1,022, 1,033, 1,003 |
| The longest | 2,098, 1,705, 1,455 | **3,609**, 1,422, 1,566 |

The host starved the first turn, and the old version far more than the new, so that turn compares nothing. It stays in the guides' tables: the median of three is then usually the worse of the two quiet runs, and the brackets show what a starved machine does.

In the two quiet turns, healthy cores have risen by 16%, and memory by 18%. The healthy median gap is the same, but its p99 is 11 and 29 ms longer, and the worst 21 and 36.
Writes through a kill are about 40% slower at p99 on both bad networks, as the congested ones were before. None of this is traced.

Two misses of the new version are not explained by the host, since the machine was at most 6 ms late in their runs:

- A write paused 3.6 s at a leader's death on the congested network, against an aim of 2 s. [A pause of 4 s](measuring-the-log-and-pairs.md#the-pause-when-the-leader-dies) was seen before 0.2.0, so it may not be new.
- The third lossy run had 96.7% of cycles on time on its worst line, against an aim of 99. It also took 14.1 cores, where the others took 12.4.
