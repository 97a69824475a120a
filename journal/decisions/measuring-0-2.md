# Measuring 0.2.0

## The problem

The guide's tables were of a version before 0.1.0, beside the steps that led to it, on different machines and loads. None said what this release does.

## The choice

The guide shows one comparison: this release and 0.1.0, in turns on one machine. [The old page](performance-before-0-2.md) is kept whole, and what was not measured again is listed as such.
Its healthy runs wait 65 s before the first fault, since a real plant is nearly always older than a minute. The first minute's figure stands beside them.

## The benchmark's warm-up hid the gain

A first comparison, of c96dc1ac, used the usual 8 s without faults after the benchmark's 3 s of warm-up. It showed no change.
[A timeout falls](one-table-of-links.md) only once a minute has shown that to be safe, so we added a longer run. These are kills and power cuts on the healthy network, [120 in a run](../../results/first-minute.csv).

| Version | Seconds without faults | Median gap of each run, ms | Longest |
|---|---|---|---|
| 0.1.0 | 8 | 169, 169, 168 | 186 |
| c96dc1ac | 8 | 171, 169, 168 | 181 |
| c96dc1ac | 65 | 125 | 130 |

A warm-up of a minute would make every run that much longer, and change what one command measures from version to version. We left it, and `--seconds` gives the wait.
The bad networks kept their 8 s for lack of time: whether a minute changes their figures is not known.

## The comparison

2d06194f against a8ef3ef6, in [three turns](../../results/before-the-log.csv). All 24 audits were clean, no write failed, and no takeover was needless.
Some small fixes came later, to doses, tokens and programs, and were not measured. Figures are of the median run, unless they are called the longest.

| 0.1.0, and 0.2.0 | Healthy | 10% loss | Congested |
|---|---|---|---|
| Median gap, ms | 167, 124 | 333, 224 | 851, 775 |
| Longest gap of any run, ms | 181, **224** | 640, 387 | 1,372, 1,322 |
| Cycles lost with no fault, summed over gateways | 0, 0 | 130, 3 | 2,599, 2,399 |
| Median write, ms | 3.1, 3.3 | 10.9, 8.5 | 195, 194 |
| Cores | 8.7, 9.3 | 12.7, 11.6 | 10.1, 11.2 |
| MiB | 1,594, 1,719 | 1,598, 1,722 | 1,632, 1,761 |
| Relayed, Mbit/s | | 201, 238 | 192, 205 |

The simulator had foretold medians of 120, 199 and 735 ms. Each change's own share of the cores and memory was not measured.
The cores are uncertain: the first comparison had 2% more, the runs overlap on the bad networks, and in the third turn the host kept both versions waiting for their cores.

## Open: a lost cycle on a healthy network

Two healthy runs of three had gaps of 220 to 224 ms: `cut-gateways` and `deaf` in one, and `mute` in the other. That is four cycles at single gateways, so three or four failures of 1,260.
The machine was at most 4.5 and 10.2 ms late in those runs, so it is unlikely to be the cause. No kill, power cut or stall took over 135 ms, and 0.1.0 never took over 181.

Each is about the usual 124 ms and one cycle more, and in each the old holder was still running. A guess, not tested: the quicker successor now races something that the old holder still has under way at one gateway.
The records were not kept. To find it, run `baton bench --lines 60 --copies mixed --seconds 65 --case steady,cut-gateways,deaf,mute --dir DIR`, and give its records to `scripts/explain-gaps`.
Had we measured only kills and power cuts, as first planned, we would have reported a pure gain.

**That guess was wrong.** Six more runs of those three cases, on d97fab46 and 6b54ffbd, had it three times in 1,080 failures, and the gateways' logs show the same shape each time. In ms from the last cycle that all four got:

| Gateways that missed the next command | The others got it at | All were fenced at | The successor's first command |
|---|---|---|---|
| g1, g2 | 100 | 216 | 219 |
| g1 | 100 | 220 | 223 |
| g1 | 100 | 221 | 223 |

So the cut fell in the middle of one cycle's commands. Only one or two gateways were late, which does not depose a holder that the others obey, and the takeover began when the rest missed *their* next command.
A test can place that by hand: cut the holder off between two gateways' commands. No fix was tried, and it is not known whether 0.1.0 escaped this or was only lucky.
