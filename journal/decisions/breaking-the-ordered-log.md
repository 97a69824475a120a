# Breaking the ordered log

**The problem.** Every write is to go through `crates/log`. Its random runs passed, but its author wrote those too.
So a model that had written none of it read it against its design, and placed a story by hand for each suspicion.
No seeds were swept. The stories are `forks.rs`, `late_messages.rs`, `merges.rs`, `in_sync.rs` and `garbled.rs` in `checks/sim/tests/log`.

**The choice: stories, not more seeds.** The random runs never reseed, never trust disks provisionally and have no survivor,
and the judge stops judging a line once an election is relaxed. No number of seeds could have found six of the eight faults.

## What was found

| Fault | Cause | What the story showed |
|---|---|---|
| A leader restarts on an image, and hears its earlier life's pre-votes and votes | Neither named the life that had asked, and every life's first pre-vote had round 0 | It led the same view twice. With one bad disk and strict trust, it served without a saved write. Or it led for ever, without opening |
| A copy has committed more than a relaxed election begins with | Joining kept all that was committed, and a snapshot of a *prefix* of its log was not seen as a fork | After a reseed, two of three copies held the old history and the leader the new. A provisional line saved nothing more. A candidate fetched for ever |
| A reseed reaches a copy that already stands | The view was drawn before, but trust was read afresh | Any majority elected, in a view without the reseed's number. A leader beside one dead and one emptied copy is always in that state. A used token elected again |
| A fork within one reseed | Copies were compared by the length of their logs alone | A follower took the longer, older history from a peer, and lost a write of the new one. A shorter fork was dropped with no alarm. A write was called saved when one copy knew of its commit |
| A merge names an undeclared register | It was refused whole, so it was never *judged*, so it was sent again | 250 entries a second, for ever |
| A write is given up, and a later one is merged | A merge gave its registers no sequence number | The earlier write landed over it |
| A reseed gives up the entry that declared a survivor's point | A merge named registers by number, and the number went to the next name | One point took another's value |
| One disk is full, and another copy reboots slowly | The leader began to remove the absent copy, as the design says. That entry could not be committed, and counted all the same | The two sound copies saved nothing while the disk stayed full. With removal switched off, they did |

One more had been mended minutes before, by a change made for another reason: a follower's memory of a lost leader took a reseed back at once.

All are mended, and their stories are ordinary tests. Answers to a candidate name its life. Every relaxed election opens a new
*branch*, and a copy joins only with a log that reaches its own last commit ([why](the-ordered-log.md#relaxed-elections)). A merge goes by names, declares any that the line lacks, and numbers its registers.
Before a removal, one entry that changes nothing must be committed by the copies that would be left.

## A second reading, of the cures

All fourteen stories passed unchanged once an election that may give up writes began a *branch*, votes named a life, merges went by name, and a removal was tried first.
Two more stories, aimed at the cures, failed at once:

- A follower that had joined a new branch still counted itself on the old one until the view opened. In that moment it fetched the old history from a returning copy, and never left it.
- The state remembered where its last branch began, and no other. A copy that returned two branches later dropped its writes without an alarm.

Both are mended: a copy is on a branch from when it joins, and the state remembers its last 64 branches.

By reading alone: two provisional elections that do not hear of each other can draw the same branch, which takes a second image.

## Would the judge have noticed?

- It caught the second leader of one view, once a story produced it. The random network had not: that needs messages of the *first* pre-vote, in order, just after a restart on an image.
- It excuses *everything* after a relaxed election, for good, even that copies agree afterwards. The stories assert that themselves.
- It knows nothing of merges.
- It asks for progress only after *every* fault has been mended, and then beside one new one. So it cannot see a stall that lasts as long as an old fault does.
- It checked that a write which "changed nothing" did not land later, but not that it had not landed already. It now checks both.

## Wrong guesses

- That a restarted copy would spread its fork after a reseed, as a running one did. It may not join, so it fetches the leader's snapshot in time.
- That a whole earlier exchange, played again forwards and backwards, would upset a running line. It changes nothing.
- That a garbled message would make a copy panic. Of 10,633 that decode, each a real one with one byte replaced, none did.
- That turns, a write's own number or a repeat under a key could let an abandoned write pass a later one. No such order was found, by reading.
- That a leader's dropping of what it had not committed could undo a change of the in-sync set. It keeps that entry.

## Not tried

Lines of four and five, most changes of the in-sync set, torn saves and compaction were only read. The real file was not looked at.
The simulation polls a replica after every input, and a real copy will feed it many at once. That too was only read.
