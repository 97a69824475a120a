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
The patience is the third longest answer times 3 + 400 / n after n answers, between 12 and 64 ms. A busy machine gives itself away within seconds: at a load of 90 on 32 cores, the third longest
of 100 answers was 2.1 to 5.2 ms in eight windows of ten, which gives 15 to 36 ms, and the copies go by the most cautious gateway. The longest of all 15,000 was 9.5.

**Repeat at the network's pace,** but only where it is quick and has lost something, and only while the cycle can still be saved. A scan gets four such repeats, and an election slows down as soon as nothing answers.

**On a slow network the state travels during the election,** and questions are repeated five times in a timeout, where it was three.

None of this changes what may be signed or obeyed, so no model changed.

## Each change by itself

These are of the first form, which [repeated more eagerly](#the-first-form-on-real-lines). Each row is its result with that one change taken out. There are 144 to 300 failures in a row.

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

## The first form, on real lines

Sixty lines on 32 cores that ran nothing else, with faults from 11 s after the start. These are single runs, and every audit was clean.

| Network | On time, % | Gap: median / p99 / worst | Needless takeovers | The relay's lateness, ms |
|---|---|---|---|---|
| Healthy, 420 failures of seven kinds | 100 | 105 / 160 / 181 | 0 | |
| Lossy, 120 failures | 99.7 | **462 / 882 / 902** | 1 | **782** |
| The same, with a recipe in flight | 100 | **537 / 926 / 928** | 1 | **824** |

**The simulator's lossy network has no limit, and the real one has.** Complaints came every 3 ms for 160 ms, to every copy, and each candidate asked as often. Sixty lines that did so together swamped the relay.
An earlier attempt had met that on the congested network, and we had guarded only that one.
So a lossy link is back to ten complaints, at least 8 ms apart, and tells its siblings once. Its state waits for the fence, since sending it early gained nothing there (118 / 130 without).
The simulated lossy gap is then 144 / 175, with 100.00% on time. If a delay of 20 ms begins with the fault, a line still sends 370 to 940 datagrams in 300 ms, about what it does in two calm seconds.

The healthy p99 is that of a patience at its ceiling. We took the cause to be the benchmark's own storms, of sixty deaths or starts at once, and lowered the factor from 4 + 600 / n.

## The congested network

The aim of 400 / 800 is **missed.** With exponential delays of mean 30 ms, the slowest of four round trips takes about 105 ms.
The last command is about 95 ms old at the fault. Add 150 to be sure, 30 for the complaint, 45 for the claim, 105 for the fences and 80 for the slowest command: about 500 ms, with nothing lost.
Only sending everything several times would beat that, and the queue has no room for it.

| Simulated: median / p99 | The other lines stay calm | All fail together |
|---|---|---|
| Before | 759 / 1,127 | 812 / 1,267 |
| **The state sent early,** as in all rows below | 721 / 1,126 | 820 / 1,245 |
| **Repeats six times in a timeout** (five were kept) | 686 / 1,087 | |
| Pre-votes at a third of the patience | 705 / 1,181 | |
| A long probe of one gateway, and not of all | 675 / 1,125 | |
| More of the state repeated blindly | 729 / 1,117 | |
| Displays pause a cycle sooner | 738 / 1,074 | 814 / 1,261 |
| That, and six timeouts of patience for nine | 686 / 1,068, and a needless takeover in 72 s | 762 / 1,224 |
| That, five repeats, and no long probes at all | 611 / 947 | 684 / 1,071 |

| Real, one run of 120 failures each, with a recipe in flight | Median / p99 / worst |
|---|---|
| The state waits for the fence | 762 / 1,312 / 1,348 |
| It is sent early | 737 / 1,091 / 1,136 |
| And five repeats, with pre-votes at half the patience | 671 / 1,027 / 1,081 |
| And a long probe of one gateway | 642 / 938 / 939 |

Earlier pre-votes were not kept, because they [once moved a saturated line forty times as often](one-table-of-links.md#what-failed-and-wrong-guesses).
Nor was the single probe: a successor with one narrow link would need a second takeover, and we would not risk the 2 s for 30 ms.

## Pairs

A paired line gains when its holder fails. A switch of writers is as it was. A look at each writer would cost eight datagrams a cycle, and a needless switch cuts a dose, which a needless takeover does not.

## What failed, and wrong guesses

- **The first lossy result was 174 ms, and not 118.** A successor repeats its first command unasked, and the gateway timed that as an answer 35 ms late. So each takeover made the next minute's cautious. A reminder now names no sending.
- **A look spent the scan's repeats.** A writer that was cut off for 100 ms had none left when its link came back, and lost a cycle. A story of pairs caught it.
- **Quick repeats hide loss.** The gateway took a network for lossless unless a whole cycle went missing, and then held its repeats back as it would behind a queue.
- **The new draws found an older fault in pairs** (seed 2731). A writer froze as its holder stood for a new epoch. The holder waited out its lease, and then gave it 500 ms more to be heard: 2.2 s in all. Its silence now counts from its last word.
