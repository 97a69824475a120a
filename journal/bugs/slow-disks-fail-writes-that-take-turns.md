# Slow disks fail writes that take turns

**Showed.** In simulation, on a healthy network and disks that take up to 100 ms to sync, 64 clients wrote batches of 100 points at one copy. It saved 30 a second, and answered 9 a second with a 503. Without [turns](many-writes-in-a-blackout.md) it saved 460, and none failed.
With a round trip of 50 ms and syncs of up to 150, 37 of 64 such writes failed.

**Cause.** Turns are for a network that cannot carry the writes. But a turn lasted until its write was synced, so only three large writes shared a sync, and the rest ran out of time on an idle network.

**Fix.** A copy says when a write has *arrived*, if it is large or much is pending. Once a majority has it, it makes room for the next, unless so much is pending that a blackout would keep the line dark: 5,000 values
at a round trip of 50 ms, and more in proportion as that is shorter. Lines of three and four also send five and four large writes at a time, which a pull can still name.

**Test.** `many_clients_writes_are_all_saved_on_slow_disks` and the two after it, and `writes_that_await_slow_disks_do_not_keep_the_line_dark_after_a_blackout`.

**Cost.** One more small message for each such write. 32 clients with batches of 100 points save 485 a second, where they saved 272 before this and 490 without turns; with syncs of up to 50 ms it is 395, 66 and 407.

More is pending on slow disks at a blackout. With 200 writes of 80 points at each of five copies and syncs of up to 150 ms, output at first took up to 4.9 s on the congested network (2.7 before), 4.7 s at a round trip of 50 ms (2.2), and 5.6 s at 100 ms (4.7), where 5 are allowed.
Starting copies sent each other every small batch again with each snapshot. Now a copy fetches what another found pending on its own disk once, and from that copy alone, and while it writes back it pulls only what is saved.
The longest of 48 runs each is then 3.8, 2.8 and 3.8 s, and 1.8 s at 10 ms (4.6 before).

**Later.** A burst could still be more than the turns let through in time. Of 450 writes of 80 points at one copy, with syncs of up to 150 ms, about 80 failed at a round trip of 50 ms, and 300 at 100 ms.
But a blackout leaves the sum of what all the copies have pending, so a copy now borrows the room that the others are not using, up to four times its own. A copy that says that a write has arrived also says how much it holds of other writers',
and any two majorities meet. The room doubles in each round trip that shows no queue. With [outlines](many-writes-in-a-blackout.md#outlines), a blackout in such a burst keeps the line dark for 3.5 s at most.
All 450 are now saved, as are 1,000 of 30 points, in 12 runs each at both round trips and on the busy and the congested network (`hundreds_of_writes_that_each_fill_a_datagram_are_all_saved`).

**Still open** (`a-burst-outlasts-its-turns`). Copies that take bursts at the same time have nothing to lend each other. Whatever lets more through is pending at a blackout, which is the worse bug.
And of 300 writes of 100 points, about 165 fail at 50 ms. As many did with the turns taken out, since large messages are paced. Expected to fail: `many_writes_are_all_saved_if_they_come_to_two_copies_at_once`.

**Tried.** A write that had waited for 0.5 s went out of turn if the round trip was under 20 ms, which left longer links as they were. To go by the queueing delay instead released more than the transport carries: after a blackout 1 s into seven recipes
at each of five copies 100 ms apart, output took 22 s or more. To make room on arrival with no limit on what is pending kept the line dark for up to 11 s, after 200 small writes at each copy.
With outlines, twice the room at every copy kept the line dark for up to 6.0 s after 1,000 single writes at each, in 4 runs of 12 at 100 ms.
With small batches fetched only once, twice the room for small writes and for what is pending saved all 450. But that blackout then kept the line dark for up to 6.0 s on the congested network, and 6.8 s at 100 ms.
