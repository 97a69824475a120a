# Performance, when holds still counted

*Replaced by [the gap, counted again](commands-that-computed-nothing.md).*

What one machine did, run by run, before [the gap was counted again](commands-that-computed-nothing.md). [Performance](../../docs/performance.md) has the present figures.
[Measured on several machines](measured-on-several-machines.md) has the figures across hosts, up to 600 lines, the cost by lines, copies and points, and what fits on two cores.
[Benchmarks](../../docs/benchmarks.md) defines each figure.

"Now" is `9905663`, and the baseline is `c32ab63`. Each was timed on two otherwise idle virtual machines with 32 cores and one disk: AMD EPYC, or Intel Xeon where a figure is marked †. A figure from another commit names it.
Figures separated by commas are separate runs, in order, and whatever is compared in one row took turns. None was left out, but for a comparison on the congested network † that was lost unread. Every audit was clean. The EPYC's host was often busy with other tenants, [and it shows](#the-machine).

## The output gap

**The gaps on this page are too short.** They count a command that only kept the outputs where they were, and their load had no recipe. Between computed commands, the healthy
median is 200 ms, and one cycle is lost: [the gap, counted again](commands-that-computed-nothing.md#the-gap-counted-again).

![The gap's distribution for three designs and etcd](gap-counting-holds.svg)

| Network | Failures | Median, ms | p99 | Worst |
|---|---|---|---|---|
| Healthy, at the baseline | 540 | 1,403 | 1,507 | 1,603 |
| ...† | 540 | 1,401 | 1,504 | 1,519 |
| Healthy | 1,260 | 165 | 170 | 183 |
| ...† | 1,260 | 165 | 166 | 169 |
| Healthy, in a tenfold burst | 360 | 167 | 174 | 179 |
| Busy | 1,260 | 282 | 356 | 413 |
| ...† | 1,260 | 277 | 350 | 395 |
| Busy at `561cb61`, with [one bad round](the-gap-measured.md#one-bad-round-on-the-busy-network) | 1,260 | 298 | **1,724** | **1,811** |
| Congested | 1,260 | 707 | 1,066 | 1,212 |
| ...† | 1,260 | 705 | 1,106 | 1,239 |
| Tuned etcd 3.4.23, healthy | 240 | 1,141 | 1,780 | 1,834 |

[The gap, measured](the-gap-measured.md) has every case, the worst samples part by part, and the targets that were missed.

## Cost, latency and load

Sixty lines of 3, 4 and 5 copies under the standard load, for 10 s, unless the row differs.

| Measure | Target | Baseline | Now | Verdict |
|---|---|---|---|---|
| 60 lines of 3 copies, sensors only | 3 cores, 4 GiB | | 1.87, 1.83, 1.88 cores; 1.64, 1.69, 1.74 †; 910 MiB | met |
| 6 such lines | a tenth of etcd's CPU | | 0.25, 0.25, 0.24 cores; 101 MiB | met: an eighteenth at worst. etcd took 4.79, 4.70, 4.73 cores and 1.6 GiB |
| The plant, cores | 6 | 11.3, 12.0, 10.5; 8.0, 8.7, 9.2 † | **6.46**, 5.21, **6.16**; 5.94, 5.16, 5.09 † | met on a quiet host, with no room to spare |
| The plant, MiB | | 1,066, 1,057, 1,061; 1,065, 1,071, 1,063 † | 1,106, 1,103, 1,104; 1,103, 1,102, 1,102 † | 4% more |
| On time, worst line, % | 99.99 for an hour | 99.5, 100, 100; 100, 100, 100 † | **98**, 100, 100; 100, **99**, **99.5** †; and **99.94** over [an hour](an-hour-under-load.md) at `5446192` | missed; no cycle lost, and the longest took 162 ms |
| In that hour, memory and data directories | level off | | they did | met |
| Input age, p99.9, ms | 120 | 4.4, 6.1, 3.5; 1.1, 1.3, 1.4 † | 23, 1.3, 2.1; 1.1, 8.3, 6.1 † | met |
| Setpoint to actuator, p99, ms | 150 | 99, 98, 99; 99, 99, 99 † | 99, 99, 98; 98, 100, 99 † | met |
| Saved write, p99, ms | 10 | 18, 21, 8.8; 3.3, 3.6, 5.0 † | **27**, 2.6, 5.5; 3.0, 3.5, 2.7 †; and **17** in that hour, on a disk shared with other work | met on a quiet host with a disk of its own |
| A blank copy in every line, back to Serving: worst, ms | 2,000 | | 1,656, 1,671, 1,654; 1,642, 1,650, 1,624 † | met |
| The same at 18,000 points a second, 3 copies | 5,000 | | 3,042, 3,055, 3,049; 3,025, 3,040, 3,036 † | met |
| Tenfold burst on all lines: longest cycle, ms | no cycle lost | | 126, 126, 122; 121, 123, 126 † | met |
| ...and convergence, worst, ms | 1,000 | | 505, 476, 434; 464, 556, 465 † | met |
| All sensors of one line changing in every cycle: longest cycle; convergence, ms | no cycle lost; 1,000 | | 105, 104, 111; 11, 8, 16 | met |

While the host was busy, six lines took 0.39, 0.28 and 0.33 cores, and etcd once took 5.53, not in turns. That looked worse than the 0.17 to 0.20 of `bbd53f9` on another machine, so the two took turns: 0.35, 0.34 and 0.33 for the old, and 0.32, 0.31 and 0.29 now.
The plant † took 5.46, 5.49, 5.43 and 5.12 cores at `e4b8c50`, and 5.29, 5.59, 5.14 and 5.48 now, with every cycle on time.

The burst took 19 cores, and its 300,000 writes were all saved, with a p99 of 126, 93 and 157 ms; 76, 107 and 115 †. On another EPYC machine, at `561cb61`, that was 341 to 390 ms, and the client left up to 1.9% unsent.
[The slowest writes](the-slowest-writes.md) traces such waits to the disk. What remains of the plant's cost, and what was tried, is in [What a write costs](what-a-write-costs.md).

![Memory and disk through an hour under load](../../docs/soak.svg)

## One line against etcd

etcd has its default timing, and its clients go straight to its leader. Baton's go to any of three copies. Every cycle was on time, in the peaks too.

| | Target | etcd | Baseline | Now | Verdict |
|---|---|---|---|---|---|
| Single writes a second, 64 clients | twice etcd | 13,594, 20,965, 19,572 | 45,745, 47,369, 52,705 | 49,281, 53,343, 54,672 | 3.6, 2.5, 2.8 times: met here |
| ...† | | | 59,735, 52,875, 59,351 | 44,460, 62,674, 57,241 | |
| Thousands of points a second, in batches of 100 | five times | 108, 100, 112 | 1,167, 1,289, 1,293 | 1,274, 1,476, 1,548 | 12 to 15 times: met |
| ...† | | | 1,450, 1,180, 1,318 | 1,241, 1,444, 1,453 | |
| Saved write at 50 a second, median, ms | no slower | 2.27, 2.13, 1.99 | 1.91, 2.10, 1.84 | 2.20, 1.51, 1.38 | met |
| ...† | | | 1.34, 1.58, 1.82 | 1.58, 1.45, 1.77 | |
| ...and p99 | no slower | 4.0, 3.0, 3.1 | 2.8, 3.1, 2.7 | 3.2, 2.5, 2.2 | met |
| ...† | | | 2.0, 2.6, 2.8 | 2.3, 2.5, 2.5 | |

**The peaks depend on the machine.** On another EPYC one, `561cb61` saved 27,568 to 29,727 single writes a second. That was 1.80 to 1.98 times etcd, a miss, and 19 to 23% below the baseline; batches were 7 to 9% below it.
Nothing since was meant to change that, so expect the same there. Each version was driven by its own benchmark's client. [The likely causes](failures-in-a-burst.md#the-peak) were that the baseline asked every copy to sync each write, kept no record of who changed what, and had a client with fewer threads.

**Overload.** A line was offered up to three times the batches that it can take, 31,000 to 40,000 a second, for 5 s. No cycle was late, and the line took 426, 409 and 416 MiB.
Refusals came after a median of 49 to 54 ms, but their p99 was 490, 384 and 316 ms, which is not prompt; at `561cb61` it was up to 716. The line saved only two fifths of its peak meanwhile, because it must read a request to refuse it.
The client left 1 to 4% unsent.

## The most lines

One run of 10 s each, with the clients on the same machine. The first three had quiet hosts, and so did the last three.

| Commit | Mixed lines | Core-seconds withheld | Cores | MiB | On time, worst line | Longest cycle, ms | Writes unsent | Saved write, p99, ms | Gap after a power cut of every holder: median, worst |
|---|---|---|---|---|---|---|---|---|---|
| `67b781d` | 90 | | 7.9 | 1,582 | 100% | 103 | none | 4.8 | |
| `67b781d` | 120 | | 13.6 | 2,122 | 100% | 118 | none | 60 | |
| `bbd53f9` | 240 | 7 | 24.2 | 4,424 | 98% | 135 | 24% | 1,320 | 183, 234 |
| `bbd53f9` | 150 | 179 | 19.3 | 2,833 | 90% | 172 | 20% | 1,989 | 194, 253 |
| now | 90 | 115 | 9.3 | 1,662 | 100% | 107 | none | 44 | 167, 171 |
| now | 90 | 576 | 12.6 | 1,915 | 91% | 183 | 53% | 5,876 | 193, 327 |
| now | 120 | 270 | 17.1 | 2,426 | 97% | 174 | 16% | 2,443 | 170, 178 |
| now | 120 | 1,056 | 14.4 | 2,440 | 84% | 397 | 96% | 21,989 | 184, 276 |
| now | 150 | 444 | 18.6 | 2,983 | 98% | 160 | 38% | 4,293 | 173, 213 |
| now | 240, three runs | 1,169 to 1,914 | 17 to 19 | 4,513 to 4,601 | 84 to 96% | 159 to 293 | 97 to 99% | 25,000 to 30,000 | 178 to 202, 481 |
| now | 90 | 12 | 9.4 | 1,655 | 100% | 105 | none | 26 | 165, 169 |
| now | 120 | 5 | 12.9 | 2,221 | 99.5% | 127 | none | 74 | 166, 170 |
| now | 240 | 2 | 23.7 | 4,697 | 100% | 116 | 2% | 1,079 | 170, 191 |

So a quiet machine carries 120 lines with every write saved. At 90, writes were inside their 10 ms on one machine and not on this one. It controls 240 without losing a cycle, but does not carry their writes.

On the starved host, the worse runs of 90 and 120 lines and that of 150 lost cycles, and those of 120 and 150 had 1 to 29 needless takeovers.
**All three runs of 240 lines there failed.** No promise was broken, but up to 393 takeovers were needless, and the benchmark gave up on a copy whose status it could not get for 60 s.
In the one record that we read, that copy had been serving throughout and had answered reads meanwhile: calls took about a second, and the benchmark allows a status half of one. `bbd53f9` and `e4b8c50` failed in the same way when they took turns with it.

## The machine

The hosts have other tenants. These are the core-seconds that the EPYC's host withheld in each turn, of one to five minutes on 32 cores. The Xeon's withheld 1 or 2.

| Turn | Withheld |
|---|---|
| The baseline's plant | 172, 187, 77 |
| The plant now, with its failures | 220, 19, 81 |
| etcd's failover | 115, 12, 12 |
| The busy network and the congested one | 146, 18, 10 |
| Disks, bursts, a dead gateway, catching up, and one line | 97, 153, 44 |
| The long lease and the short one | 8, 13, 7 |
| Six lines, and all sensors | 19, 9, 13 |
| etcd's cost, alone | 905 |
| etcd's cost and six lines, in turns | 4, 9, 15 |

Beside 60 lines under the standard load an idle thread was woken at most 5 ms late, during healthy takeovers 10 ms (18 at the baseline), and in bursts 20 ms.

**Baton needs cores that are really there.** Later that host withheld a quarter to two fifths of the machine, and `e4b8c50` and `9905663` took seven turns each on 60 lines.
No cycle was lost, no takeover was needless and every audit was clean, but both missed the targets below.

| On a starved host | Cores | On time, worst line | Saved write, p99, ms | Planned handover, worst of 60, ms |
|---|---|---|---|---|
| `e4b8c50` | 10.0 to 11.9 | 95 to 99.5% | 79 to 349 | 133 to 173 |
| Now | 10.0 to 12.1 | 96.8 to 99.5% | 79 to 725 | 120 to 155 |

The time to move 50,000 points, apart from the rest of a start, was not measured again. It was 53 to 94 ms, against an aim of 100: see [Catching up](catching-up.md).

## Reproducing it

```sh
cargo build --release
mkdir -p runs
run=1   # then 2 and 3, taking turns with a build of the other version
bench() {
  name=runs/$1.$run; shift
  target/release/baton bench --json --rounds 1 --samples $name.csv "$@" | scripts/digest $name
}
etcd_peer() {
  name=runs/$1.$run; shift
  (cd checks/peers/etcd && go run . "$@") | scripts/digest $name
}
plant="--lines 60 --copies mixed --seconds 10"
short="--takeover wait --lease-ms 500 --renew-ms 150 --retry-ms 50"

bench fence $plant --dir runs/plant.$run --case steady,failures,handover,rolling-restart
scripts/explain-gaps runs/plant.$run runs/fence.$run.csv 3
bench disks $plant --case disk-stall,disk-stall-all,catch-up
bench burst $plant --case burst     # as root, so that the clients can have priority
bench dead $plant --dead-gateway --case kill,power-cut
bench in-burst $plant --burst --case power-cut,stall
bench busy $plant --network busy --case steady,failures
bench congested $plant --network congested --case steady,failures
bench long $plant --takeover wait --case kill,power-cut,stall
bench short $plant $short --case kill,power-cut,stall
bench sensors --lines 60 --copies 3 --seconds 10 --catch-up-rate 18000 --case sensors,catch-up
bench six --lines 6 --copies 3 --seconds 10 --case sensors
bench one --lines 1 --copies 3 --seconds 10 --case steady,peak-single,peak-batch
bench overload --lines 1 --seconds 5 --case overload
bench all-sensors --lines 1 --seconds 5 --sensor-rate 50000 --case burst
bench most --lines 240 --copies mixed --seconds 10 --case steady,power-cut
etcd_peer etcd -tuning tuned failover
etcd_peer etcd-writes -tuning default writes
etcd_peer etcd-cost -tuning default -clusters 6 cost
```

The baseline runs `one`, and `long` with `steady` and `handover` too. Add `--network` to `long` and `short` to compare the designs on bad networks. The digest's `pooled` lines are the rows of [gap.csv](../../results/counting-holds/gap.csv), from which the plot was drawn.
