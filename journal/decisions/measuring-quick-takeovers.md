# Measuring quick takeovers

## The problem

The detector, pacing, memory and the build had all changed since [the last comparison](measuring-the-log-and-pairs.md). So 2c8f49f7 took three turns with 0.1.0 on a fresh 32-core virtual machine, with release builds.
There was half an hour, builds included. The healthy calm was cut from 65 s to 20, and peaks from 5 s to 3 on a plant of their own, so that an overload could not lose the gaps.
Later fixes, to pairs and halts, were not measured. Only summaries were kept: [the runs](../../results/quick-takeovers.csv), [the peaks](../../results/quick-takeovers-peaks.csv) and [the pairs' last line](../../results/pairs.csv).

## The turns

All 24 audits were clean. Figures are in the order of the turns, and 0.1.0 went first in each.

| | 0.1.0 | 2c8f49f7 | Aim | Verdict |
|---|---|---|---|---|
| Cores that the host withheld, on average | 9.7, 3.1, 0.5 | 6.9, 1.4, 0.5 | | |
| Healthy gap, median, ms | 187, 173, 168 | 151, 105, 104 | 105 | in two turns |
| p99 | 259, 191, 180 | 287, 155, 149 | 120 | **missed** |
| Needless takeovers, healthy | 0, 0, 0 | 0, 2, 1 | 1 a line-hour | too few to tell |
| Lossy, on time, % | 60.5, 64.2, 65.5 | 93.8, 100, 99.4 | 99 | in two turns |
| cycles lost with no fault | 250, 181, 145 | 0, 0, 0 | 0 | met |
| gap, p99 | 645, 503, 589 | 331, 276, 341 | under 200 | **missed** |
| Congested gap, median | 893, 832, 834 | 713, 710, 712 | 400 | **missed** |
| p99 | 1,293, 1,417, 1,325 | 1,068, 1,076, 1,088 | 800 | **missed** |
| Healthy cores | 14.5, 12.9, 9.7 | 16.1, 10.4, 9.5 | 0.4 times | **missed:** 0.98 when quiet |
| Healthy MiB | 1,613, 1,593, 1,585 | 1,850, 1,830, 1,829 | 700 | **missed** |
| Healthy write, median, ms | 127, 9.9, 3.5 | 61, 3.4, 3.1 | | |
| p99 | 337, 75, 24 | 148, 27, 5.8 | 10 | **in one turn** |
| Lossy write, median | 191, 47, 11 | 127, 6.3, 5.6 | | |
| Congested write, median | 3,109, 198, 194 | 158, 144, 143 | | |
| Peak, single writes a second | 788, 13,627, 13,524 | 7,272, 10,310 | three times etcd's | **missed, and lower** |
| Peak, batches | 519, 4,502, 5,025 | 1,434, 4,612 | four times | **missed** |
| Overload: a refusal's p99, ms | 156, 2,403, 2,435 | 688, 9.8 | 50 | **in one turn** |
| batches saved a second | 1,330, 4,348, 4,253 | 1,338, 3,488 | four fifths of the peak | **in the other** |

[A takeover before the scan](a-takeover-before-the-scan.md) and [what an idle line costs](what-an-idle-line-costs.md) have what is known of the misses' causes. These runs traced nothing.

- The healthy runs add up to about 3.4 line-hours. One needless takeover came in the one line-hour without faults. Neither run that had any lost a cycle.
- The peak of single writes had been 16,138 in the last comparison. The host withheld under half a core during the run that gave 10,310, so it is a poor excuse. This may be a real loss.
- Memory had been 2,191 MiB, but after 65 s, and about 1,920 in short runs. So not all of the fall is a gain.
- With 10% loss a kill is still slower than a power cut: medians of 213 against 183, and 204 against 155, in the last two turns.
- In the starved turn 0.1.0 failed 30,240 writes on the bad networks, nearly all never sent. 2c8f49f7 failed no ordinary write in any run.

| The pause when the leader dies: median / longest, ms | The three turns |
|---|---|
| Healthy, kill | 350 / **429**, 83 / 115, 79 / 132 |
| Healthy, power cut | 316 / **376**, 76 / 116, 77 / 96 |
| Congested, power cut | 1,022 / 1,718, 984 / 1,651, 1,001 / 1,642 |

## Pairs

Their one run fell in the starved turn, with 6 cores withheld. Over half of the 180 failures lost a cycle. No motor stopped, no watchdog tripped, no write failed, and the largest bump was 0.4%.
Writes during the takeover had a p99 of 2.0 s when writers were killed, and 6.6 s in the power cut. The kills also brought four needless takeovers.
[An earlier build](sixty-paired-lines.md#where-that-leaves-it) had medians of 166 to 168 ms, and drained a machine with a p99 of 135. The same turn added 46 ms to plain lines' median, so the host may explain the difference. **That is not shown.**

## What we chose, and what went wrong

We could have dropped the starved turn, or kept the pairs' older and better figures. We publish every run of this build, and say what the host did.
The host grew quieter throughout, so whichever went second gained. The medians, 10.4 cores against 12.9, suggest a saving that the quiet turn does not bear out.

The plan left too little slack. The slow first turn cost the other two runs of pairs and the last run of peaks, which would have had the quiet host. Next time, run what is measured only once when the host is seen to be quiet.
