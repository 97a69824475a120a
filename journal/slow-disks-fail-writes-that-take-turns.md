# Slow disks fail writes that take turns

**Showed.** In simulation, on a healthy network and disks that take up to 100 ms to sync, 64 clients wrote batches of 100 points at one copy. It saved 30 a second, and answered 9 a second with a 503. Without [turns](many-writes-in-a-blackout.md) it saved 460, and none failed.

**Cause.** Turns are for a network that cannot carry the writes. But they also let only three large writes share a sync, so the rest ran out of time on an idle network.

**Fix.** A write that has waited for 0.5 s goes out of turn, if the round trip to the other copies is at most 20 ms. That case now saves 105 a second, and none fails.

**Test.** `many_clients_writes_are_all_saved_on_slow_disks`.

**Cost.** Such writes still take 0.5 s longer than they did without turns, and get no exception on a slower network. On a quick one a blackout can again find 40,000 values pending at a copy. That was not measured.

**Still open** (`slow-disks-far-apart-fail-writes`). In simulation, 64 clients each wrote 100 points at one moment. With a round trip of 24 ms, 11 failed if a sync took up to 100 ms, and 26 if 150. With one of 50 ms, 4 failed at 50 ms, 22 at 100 and 37 at 150.
Of 32 clients, 4 failed in that last case alone. With turns switched off, none failed in any of these.
Expected to fail: `so_they_are_where_the_copies_are_far_apart`.

**Tried.** To go by the queueing delay, and not the round trip, saved all those writes. But a long, clear link then released more than the transport carries: after a blackout 1 s into seven recipes at each of five copies 100 ms apart,
output took 22 s or more, and not 3. That is the worse bug, so the change was taken out.
