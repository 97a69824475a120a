# Sixty lines, with everything

Revisions, pairs, records, programs and history were each measured on a few lines of a busy machine. This is what sixty lines showed on 32 cores that ran nothing else, three runs of each,
taking turns with `2895020`. [Performance](../docs/performance.md#changes-pairs-and-overload) has the tables. There were two sittings: `all-features`, and `current` after the changes below, and with forces and batches added.

## An apply deposed the holder

**Problem.** 1,080 applies lost no cycle, but p99 was 136 to 140 ms, and they caused **48 needless takeovers**. Spread over 5 s, 120 applies still caused four, so it was not only a fight for cores.

The drive thread built every gateway's blocks when a revision arrived, and both revisions' blocks again to carry the state. That had been seen as a cycle 6 ms late, and put up with.
Since [a holder is suspected after about 10 ms](a-takeover-on-time.md), the same pause now cost it the line. The point thread now makes that `Groundwork`, and sends it ahead of the revision. A driver that is given none, as in the simulator, makes it by the same function.

| | Applies | Gap: median, p99 of each run, worst | Needless takeovers | Longest apply, s |
|---|---|---|---|---|
| All lines at once: before | 1,080 | 112; 140, 136, 139; 151 | 48 | 3.13 |
| ...after | 360 | 104; 113, 114, 114; 124 | 2 | 2.02 |
| Spread over 5 s: before, one run | 120 | 109; 115; 115 | 4 | 0.76 |
| ...after | 1,080 | 102; 105, 106, 106; 109 | 0 | 0.79 |

Sixty commands at once share the machine with the plant, which is why each then takes 1.5 s and not 0.65. A gateway still carries its own state on its drive thread.
**Changing the copies was measured only before this:** no cycle lost, but a worst gap of 151 to 188 ms against an aim of 120, with 12 needless takeovers in 180 changes. Upgrading the copies to other formats took 112 ms at worst.

## The plant costs two fifths more than it did

| Without recipes | Cores: `2895020` | This version | Ratio |
|---|---|---|---|
| First sitting | 6.18, 5.88, 5.62 | 8.30, 7.71, 8.98 | 1.34, 1.31, 1.60 |
| Second | 5.52, 5.27, 5.14 | 7.65, 7.20, 7.53 | 1.38, 1.36, 1.47 |

**The aim of 4.5 cores is missed, and the direction is wrong.** Memory went from 1,116 to 1,625 MiB. On three lines, `perf` gave these samples, of the old test build and the new release build:

| Threads | Old | New |
|---|---|---|
| Points and clients | 3,152 | 3,463 |
| Drive | 1,027 | 1,287 |
| The point log | 947 | 979 |
| Records | 40 | 566 |
| Gateways' positions | | 83 |

So the records were the largest single addition. They now sync their bulk every 3 s and not every second, and are compressed at level 2 and not 6. **The ratio on sixty lines shows no gain from either.**
No other function has over 2% of the samples, and about a fifth are the kernel's switching between threads: what is left to gain is in fewer wake-ups, which is a change of design.

At 120 lines a saved write took 132, 168 and 489 ms at p99, where the baseline took 85 to 97. **Neither is near 10 ms.** A fifth of the machine was idle, and no cycle was lost.

A line's peak has fallen too: from about 11,900 batches a second to 6,800, and from 30,600 single writes to 21,300. Looking for matches to compress its records was 27% of a line's work at that peak. In the second sitting it took 7,700 batches.

## Pairs

Sixty paired lines of three copies take 11.2 cores, with 1.0 more for the racks, and 11.6 on two networks. Nearly every sensor is then polled over Modbus, so this is not the cost of the partner alone.
The relay carried 176 Mbit/s for them on one congested network, and 349 on two.

- A writer's failures, in 720 strikes, took 193 ms at worst and lost no cycle. A planned restart took 108, 122 and 109 ms at worst.
- Either network's failure lost no cycle and caused no takeover in 360 strikes, but the median gap is 146 ms, and the worst came within a millisecond of losing one.
- **A writer's machine misses 200 ms:** its worst gaps were 346, 198 and 1,382 ms. We did not keep those runs' records, and do not know why.
- The holder's machine took 123, 140 and 843 ms. In that third run the host withheld 349 s of processor time, a sleeping thread waited 141 ms, and 13,279 writes failed.
- **On the congested network G4 was broken in three runs of six,** and gaps reached 3.4 s. A machine's loss passed 2 s in every run. The relay was up to 1.3 s behind, against about 10 ms with single gateways,
  so these runs had a worse network than they were meant to. That does not acquit the pairs, which have passed 2 s on [a few lines](racks-and-field-protocols.md#what-the-racks-saw) too.

## Programs and history

A program on every unit leaves the gap as it was: a median of 112, 112 and 114 ms against 112, 112 and 113, and a p99 within 3% in each turn.

**History does not.** With all 240 histories on the one machine, the plant took 16.5 cores and not 8.3, and 6,038 MiB and not 1,581. The median gap was 115 to 121 ms, p99 was 140 to 161 against 118 to 130, and a saved write took 174 to 206 ms at p99.
No cycle was lost. We suspect that every history asks for its snapshot at the same whole second, so that the machine is full for a moment in each. That was not tested. Giving each line a phase of its own would test it.
