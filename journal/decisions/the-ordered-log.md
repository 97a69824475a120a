# The ordered log

**The choice: one log for each line, by Viewstamped Replication on disk, written here.** It is `crates/log`. See also
[how it fares](the-ordered-logs-progress.md), and [the switch to it](switching-to-the-ordered-log.md).

**The problem.** Each point had [an order of its own](the-order-of-updates.md), and control saw writes in any order. With one link failing one way, a later write overtook a
saved stop. With no fault, half a batch reached the valves. About ten mechanisms made up for the missing order, and the last of them brought new bugs.

| Option | Why not |
|---|---|
| A Raft library | Raft trusts a restarted disk. A line must bear a minority of old images, which changes who may vote, join and acknowledge: the library's whole core. The model loses a saved write in 9 steps without that, and `an_old_image_cannot_hide_a_saved_write` shows the case |
| Keep leaderless writes, and give each its dependencies | The fallback, had a leader's death been too costly on a bad network. It was not built |

## What was decided while building

| Question | Choice | Why, and what else was weighed |
|---|---|---|
| How many rounds has an election? | Voters count together if each was asked after every other's promise had come | The plan was always to ask twice. But intervals that meet in pairs share a point, and the candidate's own spans all. So with one other voter, one question is enough, and a late voter restarts no round. Model-checked |
| What waits for a sync? | Only acknowledgements, and a quorum's promises | Copies answer from memory, and a leader sends its log before syncing it. So a copy with a hung disk may stand and lead, and needs no rule against it. Model-checked |
| Who spreads a commit? | Every message names its author's last commit, with a chained checksum | That one field is the proof of "saved", the answer to a survey, the reason to fetch and the test for a fork |
| How is joining atomic? | Committed entries come first, from anyone. The rest comes in one message, and goes in one frame | No staging area, on disk or in memory |
| How does a forwarded request land once? | A session for each copy's life, which forgets what that copy has answered | The plan kept such keys until their deadline. A leader's fast clock could then let a repeat land twice, and saved writes must be right whatever clocks do |
| How long is a client's key kept? | 75 minutes, but only the newest 16,384 | The plan kept them as action ids, which are refused when full. At 50 writes a second, each with a key, that is after 22 minutes, and it would refuse a stop. At that rate a key now lasts 5 minutes |
| What names a point? | A register, declared by name in an entry, for good | Renumbering at each start, as today, would break the checksums. A hash of the name costs 6 bytes more for each value. A survivor's merge carries names, since a reseed can give up a declaration |
| Who times the links? | The replica has a `LinkTable` of its own | Only it knows which messages are questions |
| When is a silent copy taken out of the in-sync set? | After the rest have committed one more entry | The plan removed it on silence alone. A change counts even if it never commits, so beside one full disk that stopped writes for good |

## Relaxed elections

A reseed or a provisional restart may give up committed entries. At first only a reseed showed in the view's number, and a provisional fork was to be found by checksums.
[That failed in five ways](breaking-the-ordered-log.md): copies compared histories by length, and took the longer. Now every election that needs more than strict trust opens a
*branch*, in the top of the view. What was committed on a lower branch counts for nothing, and a copy with more than the branch took over says so, and takes a snapshot.

One gap is left. Two provisional elections that do not know of each other can draw the same branch. A copy that is *behind* on the other history then takes a snapshot with no alarm.

## The model

`checks/modelcheck/src/log.rs` has the election as it is built, answer by answer, with dropped entries and changes of the in-sync set.

| Three copies | States, or paths | In CI |
|---|--:|---|
| 2 elections, 1 restart on any disk | 1,731,952 | yes |
| 1 election, 2 restarts; disks lag behind memory | 917,504 | yes |
| The same with 3 restarts | 2,125,321 | |
| 1 election, 1 restart, 1 change of the set | 659,699 | yes |
| 3 elections, 4 restarts, 1 change, lagging disks; and the same on five copies | 1,000,000 random paths each | 10,000 |

Eight rules are each shown to be needed. **Not shown:** that a quorum's promises must be synced. A million paths without it lost nothing, so it may take more elections. The code keeps it.
**Not finished:** every state of two elections with lagging disks, which ran out of 14 GB. Random paths are weak: 50,000 missed two rules that the full search refutes in 14 steps.
**Not modelled:** branches, snapshots, turns, merges, messages for an earlier life, and the lease's ceiling as an entry.

The model took each answer to reach the life that had asked. The code did not, and that was its one lost write under strict trust. A model shows nothing about what it assumes.

## Data of earlier releases

`scripts/write-old-data` ran `ade148a` and `a8ef3ef6` through a reseed, two doses, a removed point and a survivor's write. `crates/files/tests/releases.rs` opens what they left.
`ade148a` itself drops a removed point's value, and its line file needs `simulate = true` today. `f9d109e` was not run. Secret keys are not kept, and the backups are kept but not yet read by a test.
