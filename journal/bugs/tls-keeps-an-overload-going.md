# With TLS, an overload keeps itself going

**Found by** an outside test of sixty paired lines on three machines. No plant-wide benchmark had used TLS.

**How it showed.** Copies filled a third of a core under the standard load. Other work took that core for 8 s. From then on the core stayed full and 80 to 95% of writes failed, for as long as the load went on. Without TLS all was well again at once.

**Cause.** Each waiting request needs a connection, and each that times out closes one. A copy shook hands in the order of arrival, even with clients that had gone. Once that queue was longer than a client's 1.5 s, every handshake was wasted, and each wasted one brought the next.

**Fix.** In `daemon/src/http`, a client that has hung up gets no handshake. Handshakes begin after the work that is under way, and the newest first. Neither depends on the client, so plain ones recover too.

| Option | Verdict |
|---|---|
| Only pass over the clients that have gone | Not enough, by reasoning: the head of the queue is then always a client that is about to go |
| Also drop a greeting that has lain for 250 ms | A review's rough patch, which saved 243 to 250 of 250 writes a second. But any stall of 250 ms then resets clients that still wait, and one may bring a stop |
| HTTP/2, or a bounded pool, in our own client | Both ended it in that review. Neither helps a plain client, and a pool queues stops behind setpoints |
| **The newest first** | Chosen. Nobody who waits is refused, and there is no constant to tune. An old greeting is answered as soon as no newer one waits |

With five lines on one core, the plant saved 255 and 247 writes a second before the upset, and 252 and 249 from 15 s after it. Unchanged, the review had 31 to 84.

**Cost.** While handshakes come faster than they can be made, those that wait longest lose. One `getsockopt` for each connection.

**Tests.** `a_copy_that_was_held_up_shakes_hands_only_with_the_clients_that_still_wait` and `handshakes_begin_after_the_work_that_is_under_way_and_the_newest_first`. The simulator could not have seen it, since its work is free and it has no TLS.
