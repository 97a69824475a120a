# Who wakes for a write

**The choice: keep the protocol, and make its bare quorum hold on a busy host.** The other copies sync once a cycle, a late commit widens only itself, and a peer that
answers two questions at once is no lossy link. That saves a tenth of a line's CPU. **The aim of 0.4 times 0.1.0 is missed by far.**

**The problem.** The copies' point threads and log threads took [two thirds of a line's CPU](what-an-idle-line-costs.md), and were switched in 1,500 times a second for 50 writes.

## What a write needs

These are read off the code. The client's copy is O, the leader L, and any other member of the quorum F.

| | Point threads that wake, in order | Syncs |
|---|---|---|
| 3 copies, at a follower | O, L, O, L, O | 2 |
| 3 copies, at the leader | L, F, L, F, L | 2 |
| 4 or 5, at a follower | O, L, O and F, L twice, O and F, O | 3 |
| 4 or 5, at the leader | L, two F, L twice, two F, L twice | 3 |

L wakes once more if its own disk is last, and so does a holder outside the quorum. Each sync switches the log thread in four times here: for the job, the data, the inode and the flush.
So a mixed line needs 133 syncs and about 930 switches a second for its writes alone. Ticks, surveys, pings and reads add some 200.

A bare quorum, acknowledgements from the log thread, and settings that wake no drive thread were all there already. But a busy host kept falling out of them.

## Each change by itself

One `dev` build had a switch for each change. Three variants ran at a time on three cores, with three mixed lines each, for 20 s. Other work shared the disk and the caches, at a load of 150 to 300.
A row is what switching that change off cost, for each line and second. Two like runs differ by about 1 ms.

| Change | CPU, ms | Switches | Datagrams |
|---|---|---|---|
| An answer says how many questions it covers | 7.5, 5.8 | 185, 147 | 62, 46 |
| Pings and presence are looked at only at deadlines, and who is present only for a relaxed election | 3.5 | none | 49 |
| Copies outside the quorum sync at their tick, or for a reader | 2.2, 3.0 | 69, 72 | none |
| A late commit widens only itself | 2.8 | 55 | 39 |
| A copy that is surveyed takes its own survey then | 1.9, 2.1 | 9, 21 | none |
| The leader repeats nothing to a follower that nobody waits for | 0.6 | none | 15 |
| **All, from** | 179.7, 181.7 | 2,048, 2,034 | 1,689, 1,686 |
| **to** | 162.3, 164.2 | 1,766, 1,739 | 1,570, 1,562 |

A write's median went from 3.1 and 3.7 ms to 2.9 and 3.5, and its p99 stayed at 22 to 24. No cycle was lost. A quiet host has fewer late answers, and should gain less. That was not measured.

- **Answers.** A message named only the last question that it answered, and any other counted as lost. Two requests in one turn of the leader thus made a link lossy for ten seconds, and such a link gets none of the savings.
  The same build woke its point threads 570 times a second by itself, and 770 beside two others. Even by itself, one follower's log thread made a fourth call of `write` for each sync, as it does to wake its point thread.
- **Syncs.** A copy read the entries that it had been posted when a client's write woke it, and synced them just ahead of that write. They now share its sync. They still reach the disk by the next tick, and a copy with watchers puts nothing off.
  In the simulator, 50 writes a second took 150, 200 and 250 syncs on 3, 4 and 5 copies, and now take 110, 160 and 170.
- **Widening.** One late commit sent every entry to every copy for a second. Now that lasts until the commit. A member that was overtaken is not counted on for a second, nor until it has synced that entry.
  So a hung disk delays one write. Where any link is lossy or far, the whole second remains.

## What did not help

- **Leaving O to hear of the commit from F alone,** which shows that L knows too. It saved ten datagrams a second, no switch and no CPU. It also changed what counts as saved, and a reviewer doubted it after a snapshot.
  It is in the history, as "Try telling a client's copy of its commit through a third".
- **My wrong guess** was that wake-ups cost alike. Removing a quarter of the point threads' saved a seventh of their time. We infer that a thread's first for a write is the dear one, since it finds its caches cold.

## What was not built

- **Acknowledgements straight to O.** A majority must still learn of the commit, and say so, so as many threads wake. A leader could also no longer drop what it has not committed.
- **Calling a write saved once O knows.** That spares one or two warm wake-ups. But a survey would need a leader, and so would a takeover.
- **Posting entries to the others once a cycle.** It would spare some 50 datagrams a second. A read there would miss a write just saved, and more writes would be sent back for an old number.
- **A sync without the inode,** which takes a fifth of the log thread on this ext4 without a journal. Any write changes the file's time, and we know no sound way round that.

## What is left

Of 162 ms, point threads take 84 and log threads 24. Of the former, HTTP has 19%, sleeping and waking 17%, sending 15%, the roles 13%, receiving 10% and messages 7%. No function of ours has 2%.
The aim is 72 for all, and the other threads alone take 54. So no design of the write reaches it by itself.

| Two runs, all at once on the same cores | CPU, ms | Switches |
|---|---|---|
| 0.1.0, a release build | 140, 141 | 2,065, 2,071 |
| This, a `dev` build, which is slower | 168, 170 | 1,738, 1,726 |
| A skeleton with only a healthy line's traffic, signatures, HTTP and syncs | 35, 35 | 907, 848 |
| The same without requests | 10.5, 11.3 | 142, 146 |

So the machine is not the limit. The skeleton's requests take 730 switches and 24 ms. It spends 40 µs for each switch, and our point thread 150.
What remains is how much code each turn passes through, and not how many turns there are.
