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
