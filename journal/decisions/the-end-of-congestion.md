# The end of congestion

*These streams have since been replaced by [a carousel](a-carousel-for-displays.md).*

**Problem.** [A long drill](what-the-drills-found.md#the-fifth-run-with-a-new-seed-failed) lost the whole plant for 8 s, just after a congested network had cleared. We blamed the surge that follows: every copy has
fallen behind on its sensors, and all 240 learn within a second or two that they may catch up. We were wrong about the drill, and right that the surge is a fault.

## What stopped the drill

The clients' reads go by TCP, past the relay that plays the network, so their times say how the machine was. In the failed run's records their median was 0.7 ms, then 1.2 for the ten seconds before the outage, and **7 ms** as it began.
The machine had run out of processors. The relay's four threads each need about half a core, and had the same claim to one as any of the plant's two thousand.

We then made it happen at will. Sixty lines under random faults for 88 s, with the network changing every 15 s between congested and one that repeats and delays. One run each, with the same seed:

| | Cores | The relay's intake was not emptied for | Fewest lines driven, in a look every 10 s | G4 |
|---|---|---|---|---|
| As it was | 16 | not measured | not noted | held |
| As it was | 12 | 15 s | **0** | no verdict: the drill ran out of open files |
| With a gentler surge, two pages at a time | 12 | 17 s | **0** | **broken**, in 590 of 655 checks |
| Eight threads for the relay | 12 | 10 s | 49 | **broken**, in 228 of 311 |
| The relay at `nice -20` | 12 | 0.25 s | 47 | held |
| Both that and the gentler surge | 12 | 0.24 s | 48 | held |

So the test was wrong. A plant that is short of processors cannot slow a real switch, but it could starve this one, and the drill then judged it as if the network were what had been asked for.
The relay now goes first (`709273e`), which leaves the plant less than before. Nothing is excused, and the limits, the load and the seeds are the same. [Someone else read the change](checks-that-were-changed.md#a-relay-that-could-be-starved).
Without leave to raise a priority it runs as it did, so every verdict now says how far behind the relay was seen to be, its intake included.

That the failed run had this cause is an inference, from its slow reads and from the likeness. [One bad round of the benchmark](the-gap-measured.md#one-bad-round-on-the-busy-network) may have had it too.

## The surge is real all the same

On virtual time, the point plane sent **4 to 4.5 times** its healthy traffic in the second after congestion. To see what that does where there is little room, we let congestion give way to a network with no loss, 30 ms of jitter,
1.5 times the capacity that the plant needs, and a queue of 500 ms. The drill was the one above, on 22 cores, once each. Its faults cause about 390 changes of holder and 9,500 rejected commands on a network that has room.

| What was missed is fetched | Changes of holder | Commands rejected | |
|---|---|---|---|
| In whole windows, as before | 504 | 19,976 | the queue filled at each change, until [the rule for deep queues](behind-a-deep-queue.md) drained it |
| Two pages at a time, four times a second (`6cb50bf`) | 745 | 72,024 | **worse**: just too much for the network, for longer. At one sighting no line was driven |
| One page at a time (`b5676fe`) | **383** | **8,892** | no sign of the change |

We had expected any smoothing to help. It helps only if the sum stays under the capacity; otherwise a short surge is better than a long one.

So at first a copy that had seen congestion kept the trickle's pace until it lacked nothing, unless answers came within 20 ms.
A review found that a copy which *starts* just then served with nine sensors in ten missing, because its single pages all went to blocks that it had. Empty blocks were then fetched in whole windows (`e4b8c50`).

## A slower trickle was not enough

That pace [failed its own test](checks-that-were-changed.md#a-limit-on-the-surge-that-was-loosened), which allows 1.4 times the healthy traffic on a network that has 1.5. The test was right. With five copies the plane sent 1.64, filled the queue, and fell back into congestion.
It also left displayed sensors `stale` for half a minute and more.

The obvious cure, a pause of 500 ms, still sent 1.45, made the display later yet, and broke two other tests. Counting bytes by kind showed why so little was left. Jitter alone costs 1.23, all of it snapshots pulled between copies whose digests never agree while writes flow.
And the whole live stream had come back, to copies that could not use it: a live page says what changed since the last scan, which is nothing to a block that is 15 s behind.

So a gateway now sends live pages only for the blocks that the copy has fetched since, and **spends what it left out, and an eighth more, on answering its fetches** (`9362450`). Catching up starts at the stream's whole rate, and slows as the live part grows.
The allowance follows the plant's own rate of change, so it needs no setting. An answer within 10 ms still earns a page outside it, so a healed network is not kept waiting.

On virtual time, three copies, after five lengths of congestion from 15 to 27 s. Each cell has the busiest second over a healthy one, and then the seconds until every sensor is `good`.

| The network afterwards | A page every 300 ms (`e4b8c50`) | Every 500 ms | The stream's own room (`9905663`) |
|---|---|---|---|
| Healthy | 8.9; 1 to 2 | 11.2; 1 to 2 | 3.9; 2 to 3 |
| 20 ms of jitter | 2.04; 14 to 18 | 1.65; 22 to 26 | 1.29; 14 to 18 |
| 60 ms of jitter | 1.60; 25 to 28 | 1.38; 35 to 45 | **1.32; 15 to 19** |
| The same, ten times the changes | 1.09; 22 to 26 | 1.06; 39 to 43 | 1.10; **5 to 7** |
| The same, a fifth of the changes | 2.24; 17 to 23 | 1.87; 18 to 38 | 1.81; 14 to 23 |
| 1% loss, 20 ms of jitter | 1.98; 20 to 36 | 1.81; 26 to 38 | 1.34; 17 to 28 |
| 2% loss, 60 ms of jitter | 1.57; 26 to 40 | 1.42; 48 to 56 | 1.34; 18 to 37 |
| 4% loss, 20 ms of jitter | 1.76; over 80 in three of five | 1.56; in four | 1.38; in two |

The test's case with five copies now peaks at 1.37. Over twelve other lengths of congestion it peaks at 1.36 to 1.43, and the two highest follow a second under 1.0, whose room they use. So the margin to the test's limit is thin, and that to the cap is not.

On real processes the drill above cannot tell the two paces apart. In turns, `e4b8c50` gave 404 and 392 changes of holder with 9,471 and 9,364 commands rejected, and `9362450` gave 393 and 391 with 8,981 and 8,869.

What went wrong on the way:

- We counted the room in changes. A fetched change is longer than a live one, and questions have a size too, so a network with 1.25 to give was sent 1.29. It is counted in bytes.
- We then charged for questions that got no answer. On a quiet stream they used up the room before it made a page, and 10 runs of 150 were still stale two minutes after the network had healed. A review found it.
- With 20 ms as the sign of a healed network, jitter passed for health often enough to add a fifth.

The reviews of this change found [older faults in how pages are asked for](asking-for-pages.md), one of which broke G7.

## The price

Before any pacing, sensors were current 2 to 20 s after congestion on all but the last of these networks, at the cost of the surge. They now take up to 37 s unless the network has really healed. Control does not use those values, and we chose a late display over a stopped line.

The last row is the one that we are least sure of. Congestion is found again before the copies have caught up, and the average sensor is `stale` for about two thirds of the time. A plant whose network always loses 4% would be better served by whole windows, if its queues are short.
A quiet stream is allowed a third of a page in each scan, which can be well over its own healthy size, though it is half the standard load's. Lines could take turns to use whole windows. That was not built.
