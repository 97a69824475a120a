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

**Still open.** The storm can now have such a link (`--hazards OwnLink`), with G4 judged on it. After these fixes 20 of 422 seeds were still late, and 9 of 150 with a state of real size. Its lines have few displays to give up,
and links of about 1 Mbit/s or less. Those seeds were not traced one by one. In the stories that were, what remained is the lease plane's own probes and complaints, the heartbeats, and the queries of writes that all copies take at once:
five recipes at once on a line of two loops were late in 1 seed of 30, and that line's link, by arriving all at once, stopped it for 2.5 s in one seed.
`output_is_in_time_behind_a_deep_queue_that_only_the_line_could_fill` is expected to fail. The storm's other deep queue carries 50 kB/s whatever the line needs, and so stays excused.
