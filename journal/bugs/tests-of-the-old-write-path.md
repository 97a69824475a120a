# What the tests of the old write path found in the new one

About 90 unit tests of `points` went with the leaderless writes, and `line/src/driver` lost none. [Two groups had each found a bug](breaking-the-ordered-log.md), so the rest were sorted by whether their guarantee still exists.
Those now run on three whole replicas, in `points/src/replica/tests`, and in the two stores' tests.

## Bugs

| What happened | Found by | Cause | Fix |
|---|---|---|---|
| **A provisional copy that had been told that its disk was old served on it again after a restart** | A test that expected the mark on the disk | Joining a view clears that mark, and nothing set it afterwards. The provisional view then outranked what the gateway remembered | The disk stays marked until the copy serves. It still votes as a running copy, or it and a returning forked one could elect nobody |
| A dated write was answered after its deadline | A test of shortened deadlines | While it waited for an older write of its point, nothing watched its time | It is let go at its deadline, and the log refuses it |
| **A survivor drove on a saved value that a later entry of its log had replaced,** and showed a third | One simulated storm, and then a test that places the cause | An earlier survivor's write that came in a gateway's state had no position, so it hid every later entry from control and readers. Control still took the committed one before | It keeps that state's position, and gives way to later entries, as the survivor's own writes do |
| A survivor's reading went back from its own write to the saved value before | A wrong guess at the next row's cause, and then such a test | A saved write had beaten its own, and was not shown until its disk had it. Only a merge was given meanwhile | Whatever control uses is given as `unsaved` meanwhile |
| The same, where the saved value was a merge | Seed 443 | The uncommitted write that had beaten it has no serial, and so passed for merged | Only a survivor's write can have been merged |

## Not ported

| Tests of | Why |
|---|---|
| Denials, outlines, queries, withdrawals, rounds, the gossip of halts, counters, waiting for states | Their mechanisms are gone. Stories keep what those promised |
| Formats 2 to 6 | A node reads none. `migrate` has its own tests, on files that the releases wrote |
| Refusals behind a queue, an action's two phases, a false position, a backup without a receipt, the text of versions | A story or a newer test asserts the same |
| Writes going on when most disks hold the highest version | No message can put such a view on a disk. One disk that has promised it is tested |
