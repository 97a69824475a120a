# An OPC UA stop passed its start

**Found by** an outside test.

**How it showed.** On one connection, a write of 401 values opened a valve, and one sent just behind it shut it. Both were `Good`, and the valve stayed open in 5 of 40 rounds.

**Cause.** The adapter began writes in order, but each was its own request to the copy, and the small one arrived first. The copy orders two writes by their dates only if those are over 50 ms apart.

**Fix.** A write waits for the answers to those before it on its connection (`opcua/src/order.rs`), for at most a quarter of the time in which it can be begun. If it then goes out of turn, it is dated 60 ms after any other value of its points that has gone to the copy, and the copy keeps that order. It leaves out, with `BadOutOfService`, the points for which a later value is waiting.

| Other design | Why it was not built |
|---|---|
| Wait for every earlier answer | A stop would grow too old behind a write that cannot be saved, and so would the end of a long row of stops |
| Wait a while, and then just go | A frozen copy finds both requests at once, and they race as before |
| Hang up on the earlier write | That may hold another machine's stop, and a client that repeats a stop would cancel it each time |
| Number the writes, and have the copy take them in that order | It would also order different points at all times, but it changes the API and the copy's path for writes |

**Tests.** `a_small_write_does_not_pass_a_large_one`, `writes_that_a_frozen_copy_finds_together_end_with_the_last`, and those in `order.rs`.

**Cost.** A write behind an unanswered one takes up to 250 ms longer, even if it is a stop. One that goes out of turn may count as 60 ms younger than it is.

**What remains.** Writes of different points that have waited that long go to the copy side by side, so one may pass another.
