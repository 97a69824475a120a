# The end of congestion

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

A copy that has seen congestion now keeps the trickle's pace until it lacks nothing, except that an answer within 20 ms lets it ask again at once. So on a network that has really healed it is current in two seconds, as before.
A review found that a copy which *starts* just then served with nine sensors in ten missing, because its single pages all went to blocks that it had. Empty blocks are now fetched in whole windows (`e4b8c50`).

## The price

Displayed sensors stay `stale` for longer, if the network is still slow. On virtual time, one seed each:

| The network afterwards | Before | Now |
|---|---|---|
| Healthy | 2 s | 2 s |
| 1% loss, 20 ms of jitter | 2 to 10 s | 10 to 30 s |
| No loss, 50 ms of jitter | 3 s | 26 s |
| 2% loss, 50 to 60 ms of jitter | 5 to 20 s | 30 to 70 s |
| 4% loss, 20 ms of jitter | on and off | nearly all the time: congestion is found again before they have caught up |

Control does not use those values. We chose a late display over a stopped line, and the last row is the one that we are least sure of. A plant whose network always loses 4% would be better served by the old rule, if its queues are short.
Lines could instead take turns to use whole windows. That was not built.

The pace is not yet gentle enough for its own first test, [which fails](checks-that-were-changed.md#a-limit-on-the-surge-that-was-loosened).
