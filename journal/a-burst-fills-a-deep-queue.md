# A recipe or a restart fills a deep queue

**Partly open:** see the end.

**Showed.** After [the lease plane's repeats were mended](a-line-never-leaves-its-own-queue.md), the storm was given deep queues with a quarter more than each line's own healthy traffic, and G4 was judged on them.
12 of 3,000 seeds failed, and 6 of 1,500 with a state of real size, all of them behind such a queue. On a line of full size whose sensors change little, a holder that restarted at once left gaps of up to 3.3 s.
On a small line, a recipe of 2,400 points left gaps of 2.4 to 6.8 s.

**Cause.** Three senders went on into a growing queue.

- The displays made room only once the copies' heartbeats showed a round trip of 400 ms, which they learn most of a second late. Commands are refused at 500.
- A large message's window was fixed. Leases do not slow down for it, so it stays in the queue for as long as the *spare* capacity takes to carry it: on a small line, two pieces make a round trip of 300 ms.
- Only the holder was told that the network loses nothing. In a takeover the standbys repeated their questions, and the gateways their complaints, several times in each round trip.

**Fix.**

- Each command acknowledges a scan, so a gateway knows first. While its round trip shows a queue, or in the first 2 s of an outage on a link that takes over 20 ms, it publishes a ninth of its displays (`Leeway`).
- The point plane's pieces begin with a window of two, which grows while receipts are quick. At a queue it falls to one, and the sender rests (`Pace`).
- Both tell a queue from distance as LEDBAT++ does: they fall nearly silent, and what has not drained in 700 ms is distance (`QueueWatch`). That is what the earlier attempts lacked.
- Every copy hears how long a message is in flight, and a network that is slow and loses nothing gets one complaint for each scan. A write's queries back off sooner, and every other heartbeat is left out behind a queue.

A full line's holder that restarted had left gaps of about 4 s, counting the wait for the first command, and now leaves about 0.5. A tenfold flood of sensors had cost three takeovers and 1.9 s, and now costs one cycle.

**Test.** `a_recipe_or_a_restart_does_not_fill_the_queue`. Its small line mostly refused the recipe, since the link had only just arrived, so `a_small_line_bears_a_recipe` waits first. Also
`a_small_line_bears_the_death_or_the_restart_of_its_holder`, `crates/wire/tests/pace.rs`, `a_flood_of_sensors_and_a_recipe_at_every_copy_cost_a_full_line_no_takeover` and `a_copy_still_fetches_every_sensor_through_the_room_that_is_left`.

**Cost.** Protocol 8, and two to five bytes in each beacon. Behind such a queue a restarted copy serves after 7 s, not 4, and a recipe that the spare capacity cannot carry in time fails. Displays lag during a takeover on a slow network.
On one that also loses nothing, a takeover begins about 0.2 s later. A large write takes two more round trips to reach its full window, and 0.7 s more when it first meets a distance of over 200 ms.

**Tried.** Taking every round trip of 260 ms for a queue mended the restarts and not the recipe, and kept a distant line's displays stale: four stories failed.
Taking it for a queue only when it had just grown past 250 ms brought the restarts to 1.9 s at most. But a distance of 240 ms crosses that line again and again, and its displays were stale for 28 s, so that was undone.
Counting only a round trip below 50 ms as short spared the displays, and left 28 of 36 restarts late. In the one that was traced, the successor's states and repeats added to the queue, and standbys that had timed no answer yet probed every 33 ms. Letting the gateways hold back their repeats from 200 ms changed nothing.
At first a piece counted against the window until its wait ran out. A peer that had been paused and was then cut off kept the window from the others for 7 s (seed 964), so a piece now counts for 400 ms at most.

## What filled it in the storms

The storm can have such a link (`--hazards OwnLink`), with G4 judged on it. After the fixes above, 51 of 600 seeds were still late. Every datagram of 33 such seeds was then counted by its kind.
The lines offered 113% of their link around the gap, half of it on each plane, and no kind had more than a tenth. Most gaps began as a cut or a stall ended.

| Cause | Fix |
|---|---|
| A cut or a stall was taken for loss, so for ten seconds both ends repeated as they must on a lossy network: up to nine commands for one scan | A gap of five cycles or more is no sign of loss |
| A new holder or a candidate went by the gateways' round trip, which no command had yet renewed | Where nothing is lost, a copy waits for its own round trip from 125 ms up, and up to 200 ms while nothing answers. Commands and questions about doses wait as long |
| A node that woke answered every repeat that had piled up, each with a snapshot or a vote | Equal answers that wait together go once |
| Each new campaign sent long probes into the queue | There are none while a queue stands |
| The point plane saw the queue most of a second late, and its withdrawals and a holder's pulls never waited for it | Where nothing is lost the lease plane tells it (`QueueAlarm`), and they wait. No write is refused any sooner |

**Test.** `few_storms_fill_such_a_queue`, `repeats_that_are_read_together_get_one_answer`.

**Cost.** Where nothing is lost, a copy that nobody answers asks every 200 ms and not every 100. While the leases take over 200 ms, the point plane repeats more slowly, for 0.7 s if that proves to be distance. A candidate behind a queue stands without proving its links.

**Tried.** With all of the following as well, 10 of 1,200 seeds were late, and 21 without: no pings and fewer displays behind a queue, starting nodes that ask ever more slowly, and lower limits for a queue on every network.
The first two each failed a story, of a blocked port and of displays after a queue, and so did waiting for any round trip, however short. None but a lower limit for the heartbeats helped by itself, and unread heartbeats can pass that on an idle line.
To have the point plane also send only at its ticks, on the leases' word, kept a distant line's displays stale for over 10 s with 7 sets of draws in 12, and was taken out.
That word was at first given on lossy networks too, and one takeover of 400 on the saturated network was then 31 ms late. It is now given only where nothing is lost. That run was not traced, and probably only had other draws: of 6,000 such takeovers 2 are still late, by 11 ms at most, after [a lease that is waited out](loss-after-a-waited-lease.md).
Before these changes none was, and the median and the 99th percentile were the same.

**Still open.** About 1 seed in 40 is late. Those links carry 50 to 200 kB/s. What fills them is what a stall has held back and must still send, the questions of several starting nodes, and
the first half second of a takeover, before any answer has timed the queue. What is left to try is one budget of bytes for all that a node sends, in which commands and leases go first.
`output_is_in_time_behind_a_deep_queue_that_only_the_line_could_fill` is expected to fail. The storm's other deep queue carries 50 kB/s whatever the line needs, and so stays excused.
