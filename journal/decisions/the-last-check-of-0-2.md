# The last check of 0.2.0

A reader who wrote none of this release ran the outside checks on a release build of 22c63663. They are not in this repository.
A survivor's 503 for a new dose (897c4767) came later, and was not in that build. Other work shared the 32 cores, at a load of 7 to 104. Every run is counted.

**Result.** No overlap, falling epoch, lost saved write or repeated dose was found. Two checks of speed failed: a very large line still misses its 2 s at times, and a 10 ms cycle lost cycles, as 0.1.0 did beside it.

## Stories of old bugs

| Stories | Sound | Show their bug | Cannot be set up |
|---|--:|--:|--:|
| 40 bugs found in 0.1.0 | 37 | 3 | 0 |
| the same, without their triggers | 40 | 0 | 0 |
| 118 bugs fixed before 0.1.0 | 115 | 0 | 3 |
| the same, without their triggers | 115 | 0 | 3 |

Two of the three bugs were expected: a command mixed values of two batches, and adding copies opened a shut valve. The third is the large line, below.

One story cannot be set up because a survivor's backup is now refused on purpose. The other two, on revoking a token and on a viewer's many connections, have an operator write the catalog's last point with a span of 0 to 100.
That is now an alarm's `.LIMIT`, which needs an engineer, so they get 403. With those points skipped and nothing else changed, both are sound, with their triggers and without. After [those points were numbered earlier](../bugs/the-catalogs-last-point-needed-an-engineer.md), both are sound as they stand.

## A very large line still misses its 2 s

With 200,000 saved points among two million, the holder dies just as a standby restarts.

| Load | The machine's worst lateness, ms | Output returned after, ms |
|--:|--:|---|
| 36 to 93 | 260 | **2,305**, 1,771, 1,911, 1,935 |
| 14 | 28 | 1,903, 1,791, 1,768, 1,824 |
| 21 | 25 | **2,063**, 1,738, 1,625, 1,703 |
| 37 | 29 | 1,913, 1,770, 1,771, 1,801 |

The last three runs were planned together, after the first had failed. A starved machine may explain the first miss, but the record does not show that for the second.
Three more runs, once the other tests had ended, had a worst of 1,644, 1,927 and 1,678 ms. So 2 takeovers of 28 were late.
A line of the usual size takes 1,280 ms. The likely cause is the work that a starting copy still does before its silence begins, such as parsing the line's file. It was not profiled again, and is not fixed.

## The promises

Each run recorded six lines for 260 s of faults under load, and judged 57 promises. No verdict was void.

| Seed | Faults | Writes | Held | A setting overtook an order | A failed write landed late | A dose was `unknown` |
|--:|--:|--:|--:|--:|--:|--:|
| 18280001 | 632 | 106,312 | 54 | 5 | 3 | 1 |
| 13206002 | 683 | 104,275 | 54 | 4 | 7 | 1 |
| 24771003 | 642 | 109,362 | 55 | 7 | 4 | 0 |

The first two kinds come from the same stories as in 0.1.0: a cut link, and a survivor that holds a failed write.
Both `unknown` doses were traced. Every copy was killed within 50 ms in the middle of the dose, and the gateway logged `action_unconfirmed`. That answer is meant.

## Speed

**Ten times the usual line** passed, through 15 kills: gaps of 171 ms at the median and 179 at worst, no lost cycle, 99.88% on time, and 1.25 cores.

**A 10 ms cycle failed in all four runs,** since a gateway must never wait 20 ms outside a takeover. After the first, three pairs ran side by side, to tell the product from the machine.

| Run | Load | Such waits: 0.2.0, 0.1.0 | The longest, ms | Takeovers at p90, ms |
|---|---|---|---|---|
| alone | 7 to 12 | 2 | 22 | 23 |
| pair 1 | 17 to 40 | 5, 5 | 28, 25 | 22, 21 |
| pair 2 | 40 to 104 | 5, 7 | 31, 42 | 25, 25 |
| pair 3 | 104 to 28 | 9, 6 | 29, 23 | 19, 20 |

A fifth run, beside one large line, failed too: one wait of 34 ms, with the machine up to 24 ms late.
At each wait the machine itself was 5 to 27 ms late, and the two releases fared alike. That points to the machine, but no run on an idle one has shown that 0.2.0 passes.

## Changed tests

The test edits of 1d969cb2, d34a93f4, 45a8388e, b347eb67, a00c9c51 and a53fe44f were read, though not run. None is weaker than what it replaced.
