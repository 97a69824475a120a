# A carousel for displays

**Problem.** Measured and computed values reached the copies by live pages, and by fetches of what was lost. [Three](sharing-a-congested-network.md) [rounds](behind-a-deep-queue.md) of
[tuning](the-end-of-congestion.md) had left five controllers, sensors half a minute old at 10% loss, and [a copy that stayed stale for good](asking-for-pages.md#what-is-worse-or-still-wrong) on a slow round trip.
A flood of changes went straight into the network that the leases share. The old streams are at `76c71bd`.

## The rule now
Five times a second a copy sends each origin a *receipt*. It names the copy's stalest runs of blocks, and pays for 200 ms of the line's `display_rate`. The origin goes round those blocks
and sends each one's changes since then, until the bytes are spent. There is no timer, no window and no list of pages in flight. A peer that relays for a silent origin runs the same carousel.

Two things bend the fixed rate, and one goes beyond it:
- A receipt pays **half** while pages are being lost.
- Behind a queue of 400 ms, only **one receipt in ten** is sent, until it has emptied or two seconds have passed since it went.
- A copy with **empty blocks** may ask again at once, if the last answer took under 30 ms. So a start on an idle network still takes milliseconds.

[A review](the-carousel-reviewed.md) later deleted a rule and mended five faults. It has the present figures, and those below are from before it.

## What we meant to build, and why not
The plan was a blind carousel: changes first, a quarter of the bytes for whatever had been unsent longest, and nothing coming back. It fails on paper. A copy that loses one page cannot know which of a gateway's
11,500 sensors were in it, so all are in doubt until the rotation has passed. That is 60 kB at a quarter of 10.6 kB/s, or 23 s, and at 1% loss a page is lost every 10 s. We did not build it.

With receipts, "changes first" and "unsent longest" become one lap, since a block without changes costs no bytes.

Receipts come every second cycle on purpose. A healthy line then sends most changes twice and takes nearly its whole budget, so what the network is seen to carry in health is what it must carry in sickness.
That costs a tenth more bytes and no more datagrams. It also makes a cap that is set from healthy traffic a tenth higher, which favours the new streams in the capped rows below.

## Old and new
One simulated line of three copies: 300 loops, 46,000 sensors, 5,000 changes and 50 writes a second. The changes fall evenly on the sensors, which is the worst case for a lap.
Times are the worst of five seeds, and traffic is both planes'. *In step* gives the line a sixtieth of the plant's queue, as if every line did the same at once.

```sh
cargo test -p baton-sim --test simulation figures -- --ignored --nocapture
```

| Old → new | Sensors' age, p99, s | All good after, s | kB/s | Busiest second | Longest gap in output, s |
|---|---|---|---|---|---|
| Healthy | 0.09 → 0.18 | | 201 → 220 | 203 → 223 | 0.10 → 0.10 |
| Busy | 0.28 → 0.23 | | 209 → 228 | 246 → 262 | 0.26 → 0.26 |
| Lossy | 32.3 → **8.2** | | 180 → 230 | 260 → 262 | 0.29 → 0.30 |
| Congested | 31.9 → **8.5** | | 164 → 219 | 277 → 286 | 0.54 → 0.49 |
| Congested in step | 34.7 → **8.3** | | 161 → 217 | 305 → 321 | 0.49 → 0.51 |
| Healthy, after congestion | | 1.1 → 6.1 | | 882 → **234** | |
| Busy, after congestion | | 22.1 → **7.0** | | 252 → 244 | |
| Healthy, after a cut of 10 s | | 0.1 → 7.3 | | 432 → 245 | |
| The cut heals onto a round trip of 200 ms | | 4.4 → 11.7 | | 531 → 408 | |
| 300 ms | | never → **15.9** | | 489 → 394 | |
| 380 ms | | never → **20.4** | | 548 → 412 | |
| A deep queue at 1.25 times, after a stall of 3 s | | never → **10.7** | 187 → 231 | 421 → 344 | 3.38 → **0.43** |
| Ten times the changes | 0.10 → 5.9 | | 1,087 → **233** | 1,091 → 236 | |
| Calm again after that | | 0 → 8.7 | | | |

"Never" is not within the 40 or 60 s watched. An earlier version of the simulator, which let quiet messages lie longer, showed the old fault at 200 to 240 ms too. This one shows it from 260.

- **Control.** In 100 takeovers on *congested in step*, the gap's median, p90 and worst went from 656, 823 and 1,110 ms to 643, 839 and 1,127. Takeovers during the restarts that followed went from 2 to 0.
- **A flood on a few lines.** The simulator has one line, so this is arithmetic. Five flooded lines of sixty added 37% to the plant's traffic, which is over a cap of 1.25. They now add 0.5%.
- **A restart** answers clients after 1.6 s on the busy network (it was 0.5), 2.9 s on the lossy one (5.0, without most sensors), and 5.1 s on the congested one, as before.
- **CPU.** Six real lines in the dev profile, in turns, on a machine that was shared and fully loaded: 0.57, 0.64 and 0.69 cores before, and 0.60, 0.58 and 0.62 after. That is no difference.
- **Real processes,** one healthy line: sensors are 170 ms old at p99, and computed points 123.

| Streams, the publisher and the detection of queues | Lines | Named constants |
|---|---|---|
| Before | 1,381 | 29 |
| After | 1,022 | 19 |

We had wanted half. The part that paced and fetched did shrink by more than that. The table of values, the saving of eras and the detection of queues, which writes need, did not.

**The price** is that an idle network no longer makes up for congestion at once. It takes 6 s, because the budget is half as much again as the changes. A plant that minds can raise `display_rate`.
The same went for a cut when the table was made. After a second without pages a copy now fills its blocks again as a starting one does, unless a queue is near.

## Wrong guesses
- **That a fixed rate needs no yielding.** With none, sensors were 0.7 s old at 10% loss, but the congested network was 88% full and the worst gap in three takeovers was 831 ms against 654.
  Control comes first, so we spent the display's margin. Halving after every loss then made sensors `stale` on the busy network, so it takes two within a second.
- **That loss is the only sign needed.** On a slow link with a deep queue, a little delay makes leases and writes repeat themselves, and the queue grew to 450 ms every five seconds.
  Half pay while answers slow down, and for 2 s after writes return, ended it. A delay that comes suddenly is taken for a queue for some seconds, which is why the slow round trips above take over 10 s.
  The review found that this guess had been right, and the cure wrong.
- **That a queue has gone when the round trip is under 250 ms.** On a steady 300 that never happens. After 5 s under 400 it now counts as distance.
- **That holes in a starting copy's blocks show loss.** The carousel may begin anywhere. Its turns are numbered instead.
- **That a gap in those numbers is a loss.** With 60 ms of jitter it is often a page that was overtaken, and a quarter of starts then served without every sensor. A late page now takes the loss back.

## A dead gateway's sensors
A restarted copy used to lack them, because a peer's reading may be older than one that it showed in its last life. It now takes them as *hearsay*, and gives them as `last_known`, with no version.
A block stops being hearsay when its origin has sent it to this life. So G7 lost its exception. The audit no longer lets a sensor lose its version without a restart or a token, and the outside check requires the reading.

## Fault tests that changed
All were in `points/tests/plane/{streams,swamped}.rs` unless marked, and are now in `sim/tests/simulation/stories/displays/`. The line has four gateways of 11,500 sensors and real leases, where it had two and none. Traffic is counted with its headers.
Before they moved, all but the three marked † passed unchanged against the carousel, as it was before the rule for growing queues. Those not listed kept their names, limits and faults.

| Old | New | What differs |
|---|---|---|
| † `copies_converge_within_a_second_of_a_lossy_burst_in_which_every_sensor_changed` | `…_of_every_sensor_if_the_budget_allows` | 1 s needs ten times the default budget. At the default the limit is 7 s |
| † `after_congestion_sensors_that_keep_changing_become_current_…` | `ten_seconds_after_congestion_…` | 10 s, not 22, and at every look. Ten times the changes get ten times the budget |
| † `the_queue_that_a_stoppage_leaves_drains_…` | the same | It failed by 1.5 ms, and the system was mended. The leases now share the queue, and the old streams fail it |
| `copies_converge_within_four_seconds_once_the_queue_has_gone` | the same | Nothing. For a time it had ten times the budget |
| `after_congestion_copies_converge_the_sooner_…` and `the_trickle_reaches_every_block_…` | the first | 10 s, not 20, 40 and 120. The second's steady 300 ms round trip is in `a_copy_that_was_cut_off_becomes_current_…`. Only sensors are compared |
| `the_end_of_congestion_does_not_fill_a_queue`, `…_brings_no_surge_…` | `the_end_of_congestion_brings_no_surge_whether_or_not_…` | One test, with both limits |
| `questions_that_go_unanswered_…` | `receipts_that_go_unanswered_…` | It reads a sample of the sensors at one copy, not all at each |
| `an_answer_that_comes_just_after_…`, `repeated_answers_from_a_peer_…` | the same | Two ways of starting, not three. The third differed only in the old pacing's phase |
| `a_copy_that_missed_a_dead_gateways_last_scans_…` | the same | It misses 250 ms, not 150, to be sure of missing a change |
| `copies_that_congestion_left_ahead_…` | the same | Only sensors are compared |
| `a_successor_is_handed_what_the_last_holder_computed` | none | Computed points are now only for display |
| `catching_up.rs`: `catching_up_finishes_on_a_congested_network` | `…_if_the_budget_allows` | Every sensor within 5 s needs ten times the budget. **At the default it does not hold:** a new test asks for a vote within 2 s, and every sensor within 15 s of the start |
| `catching_up.rs`: `catching_up_finishes_without_a_dead_gateways_points` | the same | It also requires the last known reading, whose quality is `stale` and not `bad` |

The audit's `output_is_not_owed_while_its_conditions_fail` lost its case of a copy that is catching up, [which is now owed](a-vote-before-the-sensors.md).
