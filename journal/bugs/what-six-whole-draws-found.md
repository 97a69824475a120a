# What six whole draws found

**Showed.** At 6f50ebed all 960 stories were told with `STORY_DRAWS` 1, 2, 3, 9, 10 and 11. Four stories failed, seven times in all, and only draw 10 passed.
**The other ten draws were not run.** Each took 23 minutes of one core, on a crowded machine.

| Showed | Cause | Fix |
|---|---|---|
| Recipes on a slow link cost a cycle (1, 2, 3) | Each sender's window had settled at the queue that one may have. Two began at the same moment, with 18 pieces ahead of a scan | On a narrow link a sender has four pieces on their way, and more only for distance. Over 24 runs the longest gaps went from 158 to 207 ms to 142 to 167 |
| A dose was refused as `Swamped`, 6 s after the network had healed (9) | Stragglers were the latest answers on every link, and passed for a queue | An answer that a much later one has overtaken does not time the network |
| A recipe went twice to a copy (9; 11 was not traced) | Jitter made the source's link suspect 14 ms after it was asked, so another was asked too. Other runs showed transfers that went on after another had arrived | A source has two timeouts to begin, up to 200 ms. A transfer ends when its recipient shows that it has the content |
| A link that narrowed all at once stopped output for 2.2 s (11) | [The known issue](a-burst-fills-a-deep-queue.md), here with no other fault | **Not mended** |

**A recipe still travels twice** if a spell of loss silences its source for longer, since that looks like a cut link. Of 300 runs on the congested network 2 passed the story's bound before, and 1 with a wait of 100 ms. We did not measure 200.

## A leader of which only stragglers come

Seed 647 failed at af36fef1: the log had no leader for 3.5 s after a deep queue ended. Its leader had stalled, and its messages had 5 s of queue to drain from. We had only that run's events, so we placed the same faults by hand, and found that each old message renewed the followers' trust.
A follower now gives up a leader whose answers take over a second, and are 2 s older than another copy's. The test is `a_dead_leader_of_the_log_is_replaced_while_its_messages_still_drain_from_a_queue`.

## Making the search cheaper

The profile is flat, but for reading every point after every step, which is over a third of a seed. The `dist` profile with `panic = "unwind"` runs 40 seeds in 7.0 s of one core, where `dev` takes 11.8. It costs 15 minutes of one core to build.
