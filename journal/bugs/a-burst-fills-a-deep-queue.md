# A recipe or a restart fills a deep queue

**Open only for a link that narrows all at once:** [one pacer](../decisions/one-pacer.md) has the present figures.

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

## A burst of small writes

**Showed.** On a full line behind such a link, 60 writes of 20 points at once stopped output for about 2 s, and 1,000 single writes for over 4 s, in every run.

**Cause.** Only large messages were paced. Each small write sent a query of its own, 12 kB of them went to each helper at once, and all were repeated before an answer could have come.

**Fix.** The leases tell the point plane when the link *may be narrow*: for 5 s it has lost nothing, and a command has taken 20 ms or more. Queries then go 20 ms apart at least, and a proposal is repeated no sooner than a command would be.
Small writes begin with room for one datagram, which grows while they arrive promptly, and go one at a time while a queue stands (`turns.rs`). The longest gap of 48 such bursts is now 0.27 s.

**Test.** `a_burst_of_small_writes_costs_a_full_line_no_takeover`.

**Cost.** A distant link looks the same. A burst takes about three more round trips there, and a write whose first helper is dead two more.
What a narrow link cannot spare the room for gets a 503.

**Later.** With 60 ms of jitter and no loss, that failed up to 282 of 300 writes of 50 points in 4 runs of 48, and a steady 100 such writes a second in 2. None had failed before. Jitter passed for a queue,
and only the word that a write had arrived earned room, though the word that it was synced could come first, or alone. Now that counts too, and a write that a later one overtakes counts as prompt, since a queue keeps their order.
None of those runs fails (`many_writes_are_all_saved_on_a_link_that_jitters_and_loses_nothing`). To let the room grow regardless, or the measure of promptness drift, cost the narrow link its holder again.

**Tried.** Without the 5 s, the onset of loss passed for a narrow link too. That gave three stories of lossy networks other draws, with which they failed. They were not traced.

## What remains

About 1 storm in 35 is late (35 of 1,200, and 32 before), which the fix for small writes does not change. Those links carry 50 to 200 kB/s. What fills them is what a stall has held back and must still send, the questions of several starting nodes, and
the first half second of a takeover, before any answer has timed the queue. On the smallest of them, bursts of small writes still stop output: 60 in 1 run of 12, and hundreds in most.
`output_is_in_time_behind_a_deep_queue_that_only_the_line_could_fill` is expected to fail. The storm's other deep queue carries 50 kB/s whatever the line needs, and so stays excused.

Two cases were far likelier than a storm's, and have [since been mended](../decisions/a-queue-keeps-the-order.md). Each has a story in `deep_queues.rs`. In both the queue filled to nearly all of its 1.5 s, and every gateway goes without commands.

| Case | Gap | The same, but |
|---|---|---|
| The holder dies, and the link with a quarter to spare also loses 2% | Over 2 s in 240 runs of 300 on lines of several shapes, with a median of 4.9 s. The release before had 249. With four gateways and 100 kB/s, 5 to 6 s in every run | with no loss, 0.6 s. With twice the line's need, up to 2.5 s, and with three times, 0.5 s |
| A gateway returns that has missed a recipe of 5,000 points, on a link of 100 kB/s of which the line needs a third | 9 to 12 s after an absence of 5 s. [Other runs](a-stop-waits-behind-a-recipe.md) had 24 to 40 s | with one point, or at 1 MB/s, 0.2 s |

Most of the restraint above applies only where nothing is lost, which would explain the first. The datagrams of these two were not counted by kind, and no fix was tried for them in particular.

**Tried: a budget of bytes.** The planes share no lock, so each had its own. The gateways said in each beacon whether they were short of room. A copy's point plane then sent 5 kB/s beyond heartbeats, snapshots and paced pieces, and grew from that by half at each tick.

| In 600 storms | Late | Also |
|---|---|---|
| No budget | 24 | |
| That budget | 12 | `every_copy_has_what_changed_behind_a_queue_within_four_seconds…` failed |
| The same on lossy networks, with a budget for the leases' pings, long probes and questions about doses, and starting nodes that ask ever more slowly | 9 | |
| The point plane's alone, at 2 kB/s, from a round trip of 110 ms | 9 | Seven stories of displays failed: a distant line's were stale for 15 to 30 s |
| Always, on a link that may be narrow | 13 | |

None was kept. To see what any budget could do, the simulator itself dropped the point plane's datagrams whenever the queue was over 100 ms: 3 storms of 900 were late, where 26 were without. With most of the leases' lesser messages dropped too, none was.
But no node knows the queue so soon. It learns of one a round trip late, when a link with a fifth to spare already needs seconds to drain, and it must not take distance for one. A switch does know, which is why the remedy is DSCP.

## Measured again

With `--hazards OwnLink`, 6 of seeds 0 to 1,199 are late: 113, 186, 417, 503, 613 and 647. Output came 2.2 to 4.5 s after a majority could give it. No further fix was tried.
