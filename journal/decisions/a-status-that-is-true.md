# A status that is true

**The problem.** A trial from outside found a line that said `degraded`, with no high alarm, while no gateway had had a command for 10 s. It found a `healthy` line that computed nothing, and another whose
alarm cleared at a takeover. And a gain read 20, `good`, while its loop used 10. In each case the status was worked out from something next to the truth: that a copy has a lease, that nodes talk, that a value is saved.

**The rule.** Each claim comes from the node, and the function, that does the thing.

## Driven

A gateway's report had `idle`, the time since its last command. A command that only holds the outputs resets it, as failure detection needs. Health asked only whether there was a holder.

| Option | |
|---|---|
| The gateway's history of holders, which counts only computed commands | It is sent every 5 s, and one lost datagram leaves it wrong for that long |
| Its telemetry | Once a second, and on the other plane, which may be the one that is cut |
| **One flag in every report:** computed outputs within the last lease | Chosen. One byte in each scan and beacon |

The flag does not ask in which epoch those outputs came. If it did, a gateway whose state is slow to reach a new holder would raise a high alarm in an ordinary takeover.
`no_output`, `SYS-STOPPED`, `driven` and its metric all follow the flag. In the trial's story, 46 looks at a dark line now all get `no_output` and a high alarm.

## Files that differ

The fingerprint leaves out what moves no output, so that it can be changed one node at a time. Nothing noticed if one node was forgotten.

| Option | |
|---|---|
| Put everything in the fingerprint | An alarm's limit could then be changed only by stopping the line |
| A hash of the file's text | A comment, or a device map that only one gateway uses, would make the line `degraded` |
| **A second digest, of what the node uses** | Chosen. Copies tell each other twice a second, and gateways in their telemetry. No disk holds it |

Gateways run no alarms, so theirs leaves those out. The guide's rolling restart runs `baton status --wait` after each node, which would now have failed at the first. So that command lets differing files pass, and prints them.

## Values in use

Control brought a saved value within the present span, and reads did not. Both now call `Catalog::as_used`.
To refuse the edit would need every disk at hand. To rewrite the value would let a wrong file destroy it. To mark it as not `good` would leave the backup unfit to restore.
The saved value stays on the disks, and is used and shown again if the span is widened.

## Refusals

A survivor tried to get a majority for a dose's id for 2 s, and `baton act` tried for 12 s more, and then said "may or may not run" of a dose that could not. A copy that is a survivor or cut off, and knows no record
of the id, now refuses at once: 0.1 s against 12.8 s. To run the dose at a survivor was rejected: it may have missed the id, and a valve that has opened twice cannot be taken back.
The answer is not `refused`, since the same id will run once a majority is back. It was 409 at first, and four drills failed: clients take 409 to mean that the action has never run and never will,
and a survivor that missed the id can say neither. It is a 503 that says this request started nothing, and `baton act` stops at those words.

A full ledger said "too many requests are in flight". It now names its limit, and the line is `degraded`.
