# An OPC UA stop passes its start

**Fixed** by [numbering the writes](../decisions/a-clients-writes-keep-their-order.md).

**Found by** an outside test.

**How it showed.** On one connection, a write of 401 values opened a valve, and one sent just behind it shut it. Both were `Good`, and the valve stayed open in 5 of 40 rounds.

**Cause.** The adapter begins writes in order, but each is its own request to the copy, and the small one may arrive first. The copy orders two writes by their dates only if those are over 50 ms apart.

**The attempt that failed.** A write waited for the answers to those before it on its connection, for at most a quarter of the time in which it could be begun. If it then went out of turn, it was dated 60 ms after any other value of its points that had gone to the copy. It left out, with `BadOutOfService`, the points for which a later value was waiting.

That mended this story, but within twenty minutes an outside test found four regressions:

- [A button's press was dropped](an-opc-ua-button-is-dropped.md).
- [A stop before a hang-up was dropped](a-stop-before-a-hang-up-is-dropped.md).
- [A row of writes cost its stop](a-row-of-opc-ua-writes-costs-its-stop.md).
- [A batch was saved in part](an-opc-ua-batch-is-saved-in-part.md).

Three of them lose a stop, and there was no time to mend and retest them, so the attempt was undone. Its wrong guesses were that only a point's last value matters, and that a short wait in the adapter costs a stop only time. The last design below makes neither, and was built next.

| Other design | Why it was not built then |
|---|---|
| Wait for every earlier answer | A stop would grow too old behind a write that cannot be saved, and so would the end of a long row of stops |
| Wait a while, and then just go | A frozen copy finds both requests at once, and they race as before |
| Hang up on the earlier write | That may hold another machine's stop, and a client that repeats a stop would cancel it each time |
| Number the writes, and have the copy take them in that order | It would also order different points at all times, but it changes the API and the copy's path for writes |

**Test.** `a_stop_is_not_overwritten_by_the_start_that_was_sent_before_it`. A relay between the adapter and its copy holds the start until the stop has its answer, so the order is forced.
