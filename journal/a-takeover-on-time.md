# A takeover on time

**Problem.** A healthy takeover took 167 ms, of which 64 went in being sure. On the lossy network 5 cycles in 1,000 were lost with no failure at all, and the loss of one link cost eight.
Now that a mistaken takeover changes no output, caution need only be as great as the machine and the network require. [The model](../docs/failure-detection.md) is the result.

Unless it says otherwise, a figure is in ms of simulated time, from `survey_of_gaps`. *Full* lines have 300 loops and their own share of the congested queue, as if all failed at once.
Those rows had 90 to 180 samples, so a difference of 30 in a median is chance.

## The bottlenecks, in the order found

1. **Losses lengthened the timeout.** A command was timed from its scan, so each retry made the next come later. Now a command names the sending that it answers.
   Lossy, with no failure: 748 of 141,946 intervals lost a cycle, and then none of 287,521.
2. **The floor of 16 ms, and four complaints, outwaited a scheduler that is seldom late.** On 60 real lines and a quiet machine, in 3.5 line-hours, three gateways of a line were never 6 ms late together.
   So the floor is 3 ms, and the wait follows the slowest answers seen. We take the median gateway's: one gateway's own hiccup (17 ms, once) would have tripled it. Healthy: 164 became 109.
3. **One link was the only way.** From its third complaint a scan also goes by way of a standby. Healthy, one link cut: 900 became 109.
   The line still moves, a second later, if another copy needs no relay.
4. **Repeats were a whole timeout apart,** and three gateways had to say the same as four. Now they overlap, and it is the sum that convinces. Congested links: 753 became about 600.
5. **The state waited for the fence.** A dead holder changes nothing, so the gateway sends it as soon as a candidate probes. Full lines: 788 became 712.
   That needs no checkpoints at the standbys, and costs nothing while all is well.
6. **Displays kept the queue full during the takeover.** A gateway whose command is a cycle late now skips its turn. Full lines: 796 became 689.
7. **A hold ended the gateway's repeats,** so if the real command behind it was lost, so was the cycle. And a gateway that had been complaining of its lease had used its repeats up.
   Lossy p99: 202 became 148.
8. **A voter sheltered a claimant that was already at work.** It now stops once every gateway obeys. A failure just after a start or a healing, p99 and worst: 165 and 209 became 110.

## What we broke on the way

- **Repeats fed the queue.** With the timeout capped at a cycle, a standing queue made every scan late. On 60 real congested lines the plant offered 218 Mbit/s where it had offered 168, and 16 takeovers were needless.
  The simulator did not show it, even with less room. The timeout now follows the mean beyond a cycle, and a scan is no complaint until that has passed. Three real runs of 20 lines like that had 0 or 1.
- **So did the state,** sent at every false alarm. On a slow link with a deep queue it stopped the line every ten seconds. It now goes once in a lease at most.
- **A relayed answer that did not end the complaint** made 102 needless takeovers in five congested hours. It ends it unless the link has been down for three cycles.
- **Displays starved on a steady round trip of 200 ms,** where a command is always owed. They now pause only when none has come for a cycle, and make up for it afterwards.
- **A hostile reading** found that a standby could command in the holder's name, that a hiccup every two minutes would move the line every time, and that a hasty takeover just after a gateway's death costs
  every section a lease. Hence the signatures, the long memory with the old holder's word that it was only late, and the 300 ms. Each has a story in `on_time.rs`.

## Two round trips: not built

A vote implies a promise, so a candidate could fence and ask for votes on the strength of its pre-votes. A sketch gained 65 on congested links and 100 on full lines.
With the claim taken out of the `lease` model, G2 held in every configuration. But **G1 on any clocks broke with one restart of a copy**, which it survives today:
a voter signs for epoch 2 and restarts, and its witnesses have never heard of that epoch. The claim is what leaves the epoch with a majority before anything is signed in it.
That is too much to give for a row that it would not have met.

## What did not help

| Tried, on full lines | Median, against | |
|---|---|---|
| Half as many repeats | 753, 712 | |
| Eight complaints for twelve, on congested links | 536, 535 | the pre-vote's round trips then set the pace |
| One deviation in the timeout for two | 635, 653 | |
| Repeating a state's pieces more and more slowly | 643, 639 | and no better when a link turns slow |
| Cancelling a state that has gone out of date | 643, 662 | the same |
| Relaying from the second complaint | a minute's longest 432, 449 | for a tenth more traffic |

## Where it ended

Real figures are of 60 lines under the standard load, on a machine with 32 EPYC cores that ran nothing else: three runs of `859191f`, in turns with `2895020`. Every audit was clean, and an idle thread was 3 to 18 ms late at worst.
On the bad networks a recipe was in flight at each failure, which is harsher than the targets' load. [Every run](../results/runs.csv) is kept.

| | Target | Measured | |
|---|---|---|---|
| Healthy: median, p99 | 115, 150 | 112; 121, 121, 138. `2895020` had 200; 201 | met |
| ...just after a start, or a healing | the same | 109, 109, simulated | met |
| A cycle of 20 ms: p99 | under 40 | 30, simulated | met |
| The one link | no cycle lost | 111 at worst | met |
| Needless takeovers, healthy | 1 a line-hour | none, in about 3 line-hours | met, on a quiet machine |
| Lossy, no fault | no cycle lost in ten line-hours | none in ten, simulated | met |
| Lossy, a failure: p99 | under 200 | 210, 247, 200; simulated 157 | **missed.** The relay that plays the network was 72 to 107 ms behind in those runs, so they prove little |
| Busy: p99 | 250 | 302, 331, 299; simulated 260 | **missed.** Twelve complaints and three round trips take 120 ms there. The minute's blackout alone makes a gap of 245 |
| Congested: median, p99 | 450, 750 | 846, 1,479; with no recipe in flight about 670, on 20 lines | **missed.** Being sure takes 200 ms, and each of six hops waits for the slowest of several links |
| Two congested networks: p99 | 450 | 712, of 40 failures on 20 lines; simulated 527 | **missed,** for the same reason |
| Congested, no fault: a minute's longest | 300 | 447, simulated; it was 540. On two networks, 253 | **missed.** A relayed try has four hops, and more tries fill the queue |
| ...lapses of a lease | none in 300 line-hours | none in 20, simulated, with 7 needless takeovers | not shown |
| The worst episodes that pass 2 s | none in 100,000 | 72, the worst 2,737, in `survey_of_the_worst_episodes` | **missed,** and more than the 1 in 5,000 reported before, of a somewhat different mix. [Since mended in part](#the-worst-episodes-again) |

## The worst episodes, again

We had suspected late complaints. The traces of the six late episodes in 20,000 showed something else. Each waited out a dead gateway's lease, which is 1.6 s by design, and then **one gateway's first command was lost
for half a second**, in one burst on the successor's link. No relay helped, since a gateway asked for one only while it had a window open.

| 20,000 episodes | Over 1.8 s | Over 2 s | |
|---|---|---|---|
| Before | 56 | 6 | |
| The gateway asks for a relay after a fence too | 23 | 3 | Its repeats, all through the wait for the lease, refilled a deep queue to 300 ms. A story of displays caught that |
| ...and the holder uses no scan that is half as old as allowed | 23 | 3 | No episode changed |
| **The successor sends its first commands by way of a standby, once in a cycle** | 25 | 0 | Nothing is sent until there is a command. The congested median went from 559 to 545, and on full lines from 687 to 676 |

What is left of the tail is made longer by a rule that we need. A command is as old as the oldest step that it would commit, so after a burst of 0.35 s every command is refused until a scan has told the holder to drop those steps.
A holder that began a second line of steps beside the first would save that round trip. Not built.

## What is left

- **The congested tail is no better, and its worst is worse:** 1,570, 1,786 and 1,856 ms, where it was 1,417 to 1,576. We suspect the state's pieces, which a recipe doubles, and whose repeats had come to wait for a timeout longer than a cycle.
  They no longer do. That took the worst of 120 simulated failures from 1,859 to 1,476, which may be chance, and has not been measured on real lines.
  A drill on a starved machine once spent 1.4 s fetching a state, and broke G4. Checkpoints at the standbys remain the next thing to try.
- **One experiment collapsed.** It paused displays in health by mistake, so the congested network's cap was measured far too low. Twenty real lines then offered five times their usual traffic, and stopped for over a minute.
  Four lines did not do so, nor did the simulator with under half its healthy traffic for a cap. We do not know which plane sent it.
- **CPU did not fall.** A healthy line wakes as often as before. The plant took 6.1 to 6.8 cores beside 5.3 to 6.0, with all else that has been added since. The drive threads were 1.5 cores of that.
