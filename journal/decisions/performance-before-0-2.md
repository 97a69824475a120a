# Performance before 0.2.0

This was the guide to performance until [0.2.0 was measured](measuring-0-2.md). Its `current` is 2819fb2 and its `baseline` 2895020, both older than 0.1.0 (a8ef3ef6).
[What the fixes cost](what-the-fixes-cost.md) leads from there to 0.1.0.

What one machine does with 60 lines of 3, 4 and 5 copies under [the standard load](../../docs/benchmarks.md#the-load), unless a row says otherwise.
[Benchmarks](../../docs/benchmarks.md) defines each figure, and [several machines](../../docs/several-machines.md#what-has-been-measured) goes up to 600 lines.

The tables are made from [every recorded run](../../results/earlier-runs.csv), failed ones included. **A cell gives the median run, and in brackets the worst run.**
`current` is compared with `baseline`, an earlier version. [The raw results](../../results/README.md) name both. `untuned`, `half-tuned` and `tuned` are [steps between them](what-sixty-lines-cost.md).
The profile is [the one that Cargo built it with](../../docs/benchmarks.md#profiles).
The baseline's `release` was what `dist` is now.

## The output gap

The gap is the longest time that an actuator goes without a newly computed command when the copy in charge fails. 100 ms is perfect, at 200 one cycle
is lost, and 2,000 is [the promise](../../docs/promises.md) called G4. A takeover is needless if nothing had been done to the copy in charge.

| Network and load | Version | Profile | Failures | Median gap, ms | p99 | Longest | Needless takeovers | Runs that failed their audit |
|---|---|---|---|---|---|---|---|---|
| healthy | baseline | release | 2,520 | 200 (200) | 202 (303) | 204 (305) | 0 (0) | 0 of 6 |
| healthy | untuned | release | 180 | 167 (167) | 170 (170) | 170 (170) | 0 (0) | 0 of 3 |
| healthy | tuned | release | 180 | 167 (167) | 168 (170) | 168 (170) | 0 (0) | 0 of 3 |
| healthy | current | release | 1,260 | 167 (167) | 169 (170) | 174 (178) | 0 (0) | 0 of 3 |
| busy | baseline | release | 540 | 1,034 (5,962) | 13,379 (23,134) | 13,379 (23,222) | 111 (433) | **2 of 3**: G4 broken |
| lossy | baseline | release | 360 | 411 (558) | 5,058 (24,618) | 5,202 (24,790) | 56 (345) | **2 of 3**: G4 broken |
| congested | baseline | release | 180 | 759 (765) | 1,398 (1,791) | 1,398 (1,791) | 0 (1) | 0 of 3 |
| busy, recipe in-flight | untuned | release | 240 | 3,280 (6,212) | 5,250 (9,972) | 5,334 (10,049) | 112 (223) | **1 of 2**: G4 broken |
| busy, recipe in-flight | half-tuned with 2 relay workers | release | 60 | 666 (666) | 1,142 (1,142) | 1,142 (1,142) | 0 (0) | 0 of 1 |
| busy, recipe in-flight | half-tuned | release | 120 | 279 (279) | 360 (360) | 372 (372) | 0 (0) | 0 of 1 |
| busy, recipe in-flight | tuned | release | 120 | 282 (282) | 334 (334) | 350 (350) | 0 (0) | 0 of 1 |
| busy, recipe in-flight | current | release | 360 | 281 (397) | 378 (726) | 403 (734) | 0 (0) | 0 of 3 |
| lossy, recipe in-flight | untuned | release | 240 | 330 (334) | 540 (540) | 604 (628) | 0 (1) | 0 of 2 |
| lossy, recipe in-flight | half-tuned | release | 120 | 265 (265) | 419 (419) | 478 (478) | 0 (0) | 0 of 1 |
| lossy, recipe in-flight | tuned | release | 120 | 266 (266) | 500 (500) | 565 (565) | 0 (0) | 0 of 1 |
| lossy, recipe in-flight | current | release | 360 | 276 (298) | 437 (508) | 457 (637) | 0 (0) | 0 of 3 |
| congested, recipe in-flight | untuned | release | 120 | 892 (892) | 1,355 (1,355) | 1,365 (1,365) | 0 (0) | 0 of 1 |
| congested, recipe in-flight | tuned | release | 120 | 895 (895) | 1,416 (1,416) | 1,681 (1,681) | 2 (2) | 0 of 1 |
| congested, recipe in-flight | current | release | 360 | 977 (986) | 1,416 (1,511) | 1,466 (1,576) | 1 (1) | 0 of 3 |

`current` kept G4 in all 12 runs. It took over needlessly twice, both on the congested network. There its median gap is longer than the baseline's,
977 ms against 759, but on the bad networks the two ran under different loads and on different machines.

Where the baseline broke G4, most lines went without output for 5 to 25 s. The machine was short of cores in those runs, but
[the cause is not known](commands-that-computed-nothing.md#the-gap-counted-again). No actuator ever had two owners.

For comparison, a worker elected through [etcd](../../checks/peers/etcd/RESULTS.md), tuned for speed, had a median gap of 1,141 ms and a worst of 1,834, in 240 failures on a healthy network.

## Control through takeovers

![Eight levels through a thousand takeovers, and on an undisturbed twin](../../docs/takeovers.svg)

[The aim](../../docs/benchmarks.md#control-through-takeovers) is an integrated error within 2% of the twin's.

## Cost and latency

These are of the part of each run that had no faults. The aims, on a healthy network, are 6 cores, 99.99% of cycles on time on the worst line,
and a saved write within 10 ms at p99. An empty cell was not recorded.

| Network and load | Version | Profile | Cores | MiB | On time, % | Saved write, p99, ms | Runs that failed their audit |
|---|---|---|---|---|---|---|---|
| healthy | baseline | release | 5.85 (7.92) | 1,122 (1,147) | 100.00 (97.19) | 4.5 (375.2) | 0 of 14 |
| healthy | untuned | release | 7.74 (7.92) | 1,464 (1,470) | 100.00 (100.00) | 6.6 (6.9) | 0 of 3 |
| healthy | half-tuned | release | 7.13 (7.78) | 1,239 (1,246) | 100.00 (100.00) | 31.4 (57.7) | 0 of 2 |
| healthy | half-tuned | level s | 7.80 (7.93) | 1,227 (1,228) | 100.00 (100.00) | 5.7 (5.9) | 0 of 2 |
| healthy | half-tuned | level s and LTO | 7.27 (7.40) | 1,184 (1,186) | 100.00 (100.00) | 5.0 (5.1) | 0 of 2 |
| healthy | half-tuned | dist | 6.73 (6.73) | 1,181 (1,181) | 100.00 (100.00) | 4.9 (4.9) | 0 of 1 |
| healthy | tuned with no fast bins | release | 6.05 (7.58) | 1,219 (1,219) | 100.00 (100.00) | 4.4 (9.3) | 0 of 3 |
| healthy | tuned | release | 5.83 (8.04) | 1,218 (1,223) | 100.00 (100.00) | 4.1 (11.9) | 0 of 3 |
| healthy | current | release | 6.05 (7.08) | 1,227 (1,230) | 100.00 (100.00) | 4.5 (44.4) | 0 of 3 |
| busy | baseline | release | 7.36 (9.07) | 1,127 (1,138) |  |  | **2 of 3**: G4 broken |
| lossy | baseline | release | 7.45 (11.02) | 1,141 (1,150) |  |  | **2 of 3**: G4 broken |
| congested | baseline | release | 7.29 (7.75) | 1,158 (1,160) |  |  | 0 of 3 |
| busy, recipe in-flight | untuned | release | 8.50 (8.84) | 1,459 (1,459) | 83.59 (83.12) | 106.3 (107.5) | **1 of 2**: G4 broken |
| busy, recipe in-flight | half-tuned | release | 7.09 (7.09) | 1,229 (1,229) | 81.82 (81.82) | 100.2 (100.2) | 0 of 1 |
| busy, recipe in-flight | current | release | 7.67 (8.10) | 1,231 (1,239) | 81.42 (81.19) | 111.0 (549.0) | 0 of 3 |
| lossy, recipe in-flight | untuned | release | 8.60 (9.17) | 1,453 (1,454) | 65.21 (64.40) | 56.1 (58.0) | 0 of 2 |
| lossy, recipe in-flight | half-tuned | release | 7.47 (7.47) | 1,223 (1,223) | 65.30 (65.30) | 53.0 (53.0) | 0 of 1 |
| lossy, recipe in-flight | current | release | 7.94 (9.29) | 1,226 (1,227) | 63.58 (60.32) | 53.3 (110.1) | 0 of 3 |
| congested, recipe in-flight | untuned | release | 8.95 (8.95) | 1,483 (1,483) | 22.13 (22.13) | 487.5 (487.5) | 0 of 1 |
| congested, recipe in-flight | current | release | 7.54 (8.37) | 1,259 (1,263) | 21.86 (19.29) | 475.2 (486.8) | 0 of 3 |

On the healthy network, `current` **misses the aim of 6 cores in two runs of three**, and **that of 10 ms in one**.
Its three runs took turns with three of the baseline on one machine, and each measured 8 s without faults:

| Turn | Cores: baseline | Current | Ratio | MiB: baseline | Current | Ratio |
|---|---|---|---|---|---|---|
| 1 | 5.29 | 5.95 | **1.12** | 1,122 | 1,225 | 1.09 |
| 2 | 5.82 | 6.05 | 1.04 | 1,124 | 1,227 | 1.09 |
| 3 | 7.92 | 7.08 | 0.89 | 1,147 | 1,230 | 1.07 |

It takes 9% more memory. The medians give 4% more cores, but the runs differ by more than that: in the first turn it took over a tenth more,
and in the third the host kept the baseline waiting for its cores.

## The machine

The runs are on virtual machines whose hosts have other tenants. A machine's lateness is the longest that it kept a sleeping thread waiting.
A bad network is played by a relay on the same machine, which can fall behind too.

| Network and load | Version | Profile | Machine | Its lateness, ms | The relay's lateness, ms | Relayed, Mbit/s |
|---|---|---|---|---|---|---|
| healthy | baseline | release | 32 cores, 32x EPYC | 2 (39) |  |  |
| healthy | untuned | release | 32x EPYC | 2 (4) |  |  |
| healthy | half-tuned | release | 32x EPYC | 3 (5) |  |  |
| healthy | half-tuned | level s | 32x EPYC | 1 (1) |  |  |
| healthy | half-tuned | level s and LTO | 32x EPYC | 1 (1) |  |  |
| healthy | half-tuned | dist | 32x EPYC | 1 (1) |  |  |
| healthy | tuned with no fast bins | release | 32x EPYC | 1 (4) |  |  |
| healthy | tuned | release | 32x EPYC | 3 (9) |  |  |
| healthy | current | release | 32x EPYC | 8 (16) |  |  |
| busy | baseline | release | 32 cores | 35 (58) |  |  |
| lossy | baseline | release | 32 cores | 25 (64) |  |  |
| congested | baseline | release | 32 cores | 6 (15) |  |  |
| busy, recipe in-flight | untuned | release | 32x EPYC | 17 (31) | 5,565 (10,753) | 166 (168) |
| busy, recipe in-flight | half-tuned | release | 32x EPYC | 3 (3) | 9 (9) | 168 (168) |
| busy, recipe in-flight | half-tuned with 2 relay workers | release | 32x EPYC | 5 (5) | 2,374 (2,374) | 183 (183) |
| busy, recipe in-flight | tuned | release | 32x EPYC | 3 (3) | 6 (6) | 174 (174) |
| busy, recipe in-flight | current | release | 32x EPYC | 8 (76) | 26 (264) | 166 (166) |
| lossy, recipe in-flight | untuned | release | 32x EPYC | 4 (5) | 1,275 (1,336) | 172 (172) |
| lossy, recipe in-flight | untuned on 12 cores | release | 12x EPYC |  |  |  |
| lossy, recipe in-flight | half-tuned | release | 32x EPYC | 4 (4) | 6 (6) | 175 (175) |
| lossy, recipe in-flight | tuned | release | 32x EPYC | 3 (3) | 7 (7) | 183 (183) |
| lossy, recipe in-flight | current | release | 32x EPYC | 8 (23) | 24 (37) | 174 (174) |
| congested, recipe in-flight | untuned | release | 32x EPYC | 4 (4) | 61 (61) | 157 (157) |
| congested, recipe in-flight | tuned | release | 32x EPYC | 5 (5) | 7 (7) | 168 (168) |
| congested, recipe in-flight | current | release | 32x EPYC | 13 (20) | 10 (35) | 168 (168) |

**Baton needs cores that are really there.** When a host withheld a quarter to two fifths of the machine, an earlier version kept a single owner and lost no cycle on 60 lines,
but as few as 95% of cycles were on time, and a saved write took up to 725 ms at p99.

## Not measured since

These figures are of earlier versions, whose load had no recipe. [The journal](performance-when-holds-counted.md) has every run.

| Measure | Aim | Found |
|---|---|---|
| On time for an hour, worst line | 99.99% | **99.94%: missed** |
| A saved write in that hour, p99 | 10 ms | **17 ms: missed**, on a disk shared with other work |
| Single writes a second, to one line | twice etcd's | 2.5 to 3.6 times on one machine; **1.8 to 2.0 on another** |
| Points a second, in batches of 100 | five times etcd's | 12 to 15 times |
| A blank copy in every line, until it serves | 2 s | 1.7 s |
| A tenfold burst on all lines | no cycle lost | none lost |
| Refusing three times the load that a line can take | promptly | **up to 716 ms at p99**, with no cycle late |
| The most lines on 32 quiet cores | | 120 with every write saved. At 240, control held but writes did not; on a starved host those runs **failed** |
