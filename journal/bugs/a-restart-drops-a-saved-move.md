# A restart drops a saved move

**Found by** an outside test. It is fixed, in `control/src/pid_loop/by_hand.rs`.

**Showed.** A valve at 80% was shut by hand, and the write was saved. Its gateway had no partner, and was down at that moment or was killed within a cycle. It was back in 2 s, and the valve stayed at 80%, with `.MAN` at 0 and no alarm, in 9 rounds of 10.
A move that opened a valve from its safe state was dropped as silently, if the device was silent just then.

**Cause.** An order is dated on its gateway's clock, which a restart ends. So the first was late, and a late `.MAN` moved nothing. The second cannot be told from a move that arrived and that a watchdog undid.
What they share is that nothing ever asked what had become of a move. There are more such ends: a deadline, a force, tracking, a follower's return that is broken off, and a device that keeps another position.

**Fix.**

1. A move toward the safe state has no deadline, as a stop has none. We had thought that control cannot date it across a restart. It can: the state keeps the last scan of the life before, for a pair's switches. So it still knows whether the loop has latched since.
   A write with no date, such as one that a survivor inherits or an old one that comes again, moves nothing.
2. An opening that finds its valve still in the safe state is made again, while it is younger than the quickest watchdog. No watchdog can have undone it by then. A device's reset can, and the valve then opens once more, for an order that is under 2 s old.
3. Every client's move of a loop in manual is judged once it is no longer on its way. If the output is elsewhere, `.MAN` goes back to it and `SYS-MOVE-tag` stands.

| Option | Verdict |
|---|---|
| An alarm at each place that drops a move | There are six, and the next would be forgotten |
| Only raise the alarm for an opening | Built first. A test of planned switches at a slow rack, on a loaded machine, then showed how little it takes to lose one |
| Make an opening again until its deadline | It could undo a watchdog |
| Let late moves count only across a restart | Two rules for one move. It would have kept a test as it was, which had a late move from 50% to 9% do nothing. That test now opens the valve |
| Raise the alarm wherever control wrote `.MAN` last | It needs no new field in a command, but a batch keeps its output there too |

`.MAN` is now among the points that control keeps, as `.MODE` is. We had missed that, and the simulator's judge said so at once.

**When the holder dies too.** A second outside test killed the holder with the gateway, and shut a valve half a second later. The write was saved, and the valve stayed at 40% with `.MAN` at 0 and no `SYS-MOVE`, in every round.
After an approximate start, control cannot tell a move that was dropped from last week's. So it raises the alarm if the valve is found over 1% from a client's last move, and not in its safe state, where a watchdog may have put it.
To make such a move if it is toward safe was the other option. But tracking or a program may have opened the valve since, and an old 0 would then shut it.

Such a move [is now made](a-loss-of-memory-drops-a-move-toward-safe.md), even if its device is out of reach at that start.

**Tests.** `control/tests/line/undelivered_moves.rs`, which also tries 144 combinations of a lost device, a restart and a late write.
