# A takeover before the scan

## The problem

[Sixty real lines](measuring-0-2.md) had a median gap of 124 ms when healthy, and 169 in a gateway's first minute. With 10% loss it was 229, and one cycle in seven was late with no fault at all. Congested, it was 759.

`gap_parts`, an example of the simulator, cuts the power of a full line's holder, from 15 s after the start. These are medians of 300 failures, in ms from the fault.
The gap also counts the time from the last command to the fault.

| Before | Claimed | Last fence | Leased | Last first command | Gap: median / p99 |
|---|---|---|---|---|---|
| Healthy | 113 | 113 | 113 | 114 | 164 / 165 |
| Lossy | 114 | 122 | 125 | 132 | 196 / 300 |
| Congested | 451 | 535 | 574 | 663 | 759 / 1,127 |

So on a quick network nearly all of it is noticing: 50 ms until the next scan, and then four timeouts. The lossy tail is in repeats that waited 16 ms on a network that answers in half of one.

## The choice

**Look before the scan.** We had taken the floor for a cycle, a timeout and the round trips, so that 105 ms needed a patience of 2 ms, which no scheduler allows.
But that assumes that only a scan can find a holder dead. One gateway now asks 35 ms before each scan, so 65% of failures are mended before any command is due.
The median then hardly depends on the patience, and only the p99 does. It costs two tiny datagrams a cycle for a line, and doubles the moments at which a stall can move it.

**Learn the holder's lateness apart from loss.** A command names the *first* sending that the holder had when it answered, as TCP's timestamps do. A stall then shows in full, and a loss not at all.
The patience is the third longest answer times 4 + 600 / n after n answers, between 12 and 64 ms. A busy machine gives itself away within seconds: at a load of 90 on 32 cores, the third longest
of 100 answers was 2.1 to 5.2 ms in eight windows of ten, which gives 21 to 52 ms, and the copies go by the most cautious gateway. The longest of all 15,000 was 9.5.

**Repeat at the network's pace,** but only where it is quick and has lost something, and only while the cycle can still be saved. A scan gets six such repeats. So none can feed a queue for long.

None of this changes what may be signed or obeyed, so no model changed.

## Each change by itself

Each row is the result with that one change taken out. There are 144 to 300 failures in a row.

| Without | Network | On time, % | Gap: median / p99 |
|---|---|---|---|
| Nothing | healthy | 100 | **100 / 113** |
| The look | healthy | 100 | 112 / 113 |
| Learning from the first seconds | healthy | 100 | 132 / 164 |
| Nothing | lossy | 100.00 | **118 / 133** |
| Learning, as on a machine so busy that the timeout stays at 16 ms | lossy | 99.98 | 167 / 183 |
| That, and the scan's quick repeats | lossy | 94.13 | 171 / 188 |
| Those repeats alone: a timeout of 3 ms does their work | lossy | 100.00 | 118 / 130 |
| The election's quick repeats | lossy | 100.00 | 142 / 199 |
| Withholding the first hold while the state is on its way | lossy | 100.00 | 118 / 162 |
| Counting a loss that was repaired in time as a loss | lossy | 99.92 | 120 / 137 |

Siblings now hear of the first, second, fourth and eighth repeat. They used to hear of the first alone, and a holder that was cut from its gateways a few milliseconds apart could answer them once more, and so keep the line for a cycle.
Where the network loses, they do not hear of the first, which saves 77 datagrams a second of 510.

## What failed, and wrong guesses

- **The first lossy result was 174 ms, and not 118.** A successor repeats its first command unasked, and the gateway timed that as an answer 35 ms late. So each takeover made the next minute's cautious. A reminder now names no sending.
- **A look spent the scan's repeats.** A writer that was cut off for 100 ms had none left when its link came back, and lost a cycle. A story of pairs caught it.
- **Quick repeats hide loss.** The gateway took a network for lossless unless a whole cycle went missing, and then held its repeats back as it would behind a queue.
- **The new draws found an older fault in pairs** (seed 2731). A writer froze as its holder stood for a new epoch. The holder waited out its lease, and then gave it 500 ms more to be heard: 2.2 s in all. Its silence now counts from its last word.
