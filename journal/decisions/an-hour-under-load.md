# An hour under load

**Why.** Every figure for one machine came from runs of seconds. Half an hour on two crowded ones had left three doubts: 7 needless takeovers, late cycles that nobody had traced, and data directories whose low point was still rising.

`scripts/soak DIR` ran 60 mixed lines at `5446192` for an hour, on 12 cores of a 32-core virtual machine. The other 20 cores, and the same disk, were busy with builds and tests throughout. The audit was clean.

![Memory and disk through the hour](../../docs/soak.svg)

| | Target | Found | |
|---|---|---|---|
| Needless takeovers | none in 30 line-hours | none in 60 | met |
| Cycles lost, of 8.64 million | never two in a row | none; the longest interval was 176 ms | met |
| On time, worst line | 99.99% | **99.94%** | missed |
| Cores | 6 | 5.43 | met |
| Input age, p99.9; setpoint to actuator, p99 | 120; 150 ms | 6; 99 | met |
| Saved write, p99 (10.8 million, none failed) | 10 ms | **17**; p99.9 289, worst 1,126 | missed, on a disk that the builds shared |
| Memory | levels off | 1,342 MiB at first, and 1,488 to 1,492 from the 21st minute | met |
| Data directories | level off | compacted about every six minutes, between about 55 and 250 MiB in all | met |

Logs do not level off in an hour, and should not. Compressed, the gateways' grew by 53 MiB a minute in all, so each would reach its limit of 1 GiB in about three days. The records of changes would reach their 512 MiB for each copy
in a little over two. Deletion is covered by tests, and has not been seen on a running plant. **A machine that runs all 60 lines needs about 360 GiB for the two.**

## The late cycles

We had put those on the crowded machines down to the hypervisor, and expected to blame the neighbouring builds here. But of 1,256 intervals over 120 ms, 1,204 fell in seconds in which three lines or more were late, and about 1,000 of them in one second of every
five minutes. That is when the gateways rotate their logs, all together because they started together. The first two rotations made only four cycles late. From the third on there was a file old enough to compress, and 240 threads compressed one each on 12 cores.

| Option | |
|---|---|
| Compress at a lower priority | Priority counts only within a scheduling group, and each node may have its own. It also leaves 240 syncs at once |
| Give each gateway its own time to rotate | Makes the first file's span differ from the stated five minutes, though rotating was not the trouble |
| **Wait a random part of four minutes before compressing** (`67b781d`) | Two lines, and the same work spread out |

Twenty minutes at `67b781d`, on the same cores and again beside builds, had **no late cycle at either rotation** that had a file to compress. They also cost 4.84 cores and 1,180 MiB, and saved writes had a p99 of 3.5 ms.

**But the worst line was still on time only 99.94%.** Of 228 late intervals, 215 came at 17 or 18 seconds past an odd minute, on up to 33 lines at once, and the longest was 199 ms. We had seen the like in the first run, and guessed at the kernel's flushing of pages every 30 s.
But the period is two minutes, and in both runs it kept to the time of day and not to the plant's start. So it is something of the machine's, which we have not identified. `--realtime-priority` was not tried.
