# What changed can be read

**This is not in the product.** It was taken out before any release, since the release after 0.4.0 adds no features. Commit 23c7d85a has it whole. The fixes of rollouts that came with it have stayed.

Code, in that commit: `crates/model/src/revision/editions.rs`, and in `crates/admin/src`, `diff.rs`, `plan/local.rs` and `apply/kept.rs`.

## The problem

A revision of logic was reported as "Changed file logic.st". A rollout overwrote one line's local fix unnoticed. A line whose 92 °C alarm stood at 120 was said not to differ. And a line had only its last two sets of files.

## Where the files are kept

| Option | Verdict |
|---|---|
| Only in the plant's directory | A second engineer's directory lacks them, and they go with that disk |
| A folder at each copy, which the others fetch | One more exchange, with its own repair, and something for an idle copy to look at |
| A book in the log | Every snapshot would carry them whole |
| **In the deed, as differences, and whole in the plant's directory** | Chosen. No new message, thread or file at a node, and a stopped line has them too |

These were weighed by reasoning. The deed's part is bounded at 64 kB, since every node holds it and gateways fetch it on the lease plane. It also gives way if the deed would not fit otherwise, so no revision that could be applied before is refused now.
Each `apply` writes whatever the deed has and its directory lacks. A directory that never applies within those 64 kB misses some, and the error says where to look.

## What a local change is

| Option | Verdict |
|---|---|
| Whatever one line has and the others lack | One line alone, or a plant of unlike lines, has no others |
| Whatever the new files take back | It misses a template that sets the same line to a third value |
| What has come since the edition that the new files are most like | Chosen for a line's own file. If the local fix and the template change the same line it is a tie, just as for two edits in a row |
| **What has come since the last list** | Chosen for a list, so a deed notes which editions a list has made. Files that a rollback has brought back count as that list's |

The line's file is compared by keys, since one line of it can declare a dozen things. Likeness was first counted in lines, and missed an old copy that edited the same row as the fix. Logic is compared by lines.

## What a rollback of a list does

To undo each line's last revision would, after a halted rollout, take the untouched lines back to something older. So only the lines that the list has changed go back. That also makes it safe to repeat.
We first took those for the lines that run its files. An outside test changed one line's setpoint in the list, and the rollback took all the others back to before an older rollout. An edition now has a digest of its whole list.
The same test found that a rollback stopped at the latched fault which it was to mend. A line that was in trouble before no longer holds it up.
With a pattern, a repeat would have taken the finished lines forward again, so their notes now stay until the last line has finished.

## Speed

Fifteen generated lines ran on the same six cores as the command, in a development build. Each cell has three runs, in seconds.

| `baton diff` | At first | Now |
|---|---|---|
| with no file | 0.24, 0.17, 0.14 | 0.17, 0.14, 0.15 |
| with the files that they run | 0.16, 0.23, 0.25 | 0.18, 0.16, 0.12 |
| with an edited file for each | 0.82, 0.57, 0.67 | 0.25, 0.25, 0.27 |

At first each line's files were compared on the one thread that talks to all lines, and its running file was parsed only to learn which points to read. Now each comparison has a thread, and the running file is parsed only if the line lacks one of the other's points. The two changes were not timed apart.
A list's lines are now checked side by side too, which these runs do not use. Sixty lines were not timed: by these figures they take about 2.5 s of processor time when all differ, so they need four cores or more to answer in a second.

## What remains

- Every number that a program takes counts as a limit, since nothing tells one from a setpoint. To leave them out gave "Nothing differs" for a cut-out at five times its value.
- A list that has caught up with a local fix makes no revision, so the next one that edits that very line still warns once.
