# Slow disks fail writes that take turns

**Showed.** In simulation, on a healthy network and disks that take up to 100 ms to sync, 64 clients wrote batches of 100 points at one copy. It saved 30 a second, and answered 9 a second with a 503. Without [turns](many-writes-in-a-blackout.md) it saved 460, and none failed.

**Cause.** Turns are for a network that cannot carry the writes. But they also let only three large writes share a sync, so the rest ran out of time on an idle network.

**Fix.** A write that has waited for 0.5 s goes out of turn, if the round trip to the other copies is at most 20 ms. That case now saves 105 a second, and none fails.

That left copies that are far apart: with a round trip of 50 ms and syncs of up to 150, 37 of 64 writes failed. So it also goes out of turn if the network is clear, however long: on each path the last
16 round trips exceed their least by at most 20 ms on average. None then failed with round trips of 24 and 50 ms, in 18 seeds each. Of 600 blackouts a second into three recipes, 6 were late, as before, and by as much.

**Test.** `many_clients_writes_are_all_saved_on_slow_disks`, `so_they_are_where_the_copies_are_far_apart`, `so_are_small_writes_there`.

**Cost.** Such writes still take 0.5 s longer than they did without turns, so slow disks still save far fewer batches a second. On a clear network a blackout can again find 40,000 values pending at a copy. That was not measured.
With a round trip of 100 ms the transport cannot carry 64 batches in time: up to 19 fail, and up to 13 with turns switched off.

**Tried.** To win back the rate, a write on a clear network waited only 0.1 s. A congested network then passed for clear too often: 13 of the 600 blackouts were late.

**Still open** (`slow-disks-and-jitter-fail-writes`). With the busy network's jitter and loss on top of a round trip of 50 ms, and syncs of up to 150 ms, up to 158 of 300 writes of 50 points failed, in 5 to 10 seeds of 18,
and up to 13 of 64 larger ones. With turns switched off none did, in 6 seeds. Expected to fail: `so_they_are_if_that_network_is_busy_too`.
