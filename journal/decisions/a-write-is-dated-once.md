# A write is dated once

**Problem.** Outside tests found nine ways in which a write lost its place on the way to the log, which itself held. A write could wait in the adapter, in its stream, at its copy for the beat, or in its client between two tries. After each wait it was dated anew, or had run out of time.

**Decision.** A write takes its date first, and then waits at the leader.

| Wait | Before | Now |
|---|---|---|
| For the beat | At its copy, which then gave it the newest number | At the leader, with the number that it had |
| For the write before it | At its copy, one round trip each | At the leader, which appends a row as it comes |
| For a place in the adapter | Until its deadline | For a third of its time |
| Between two tries | A repeat was a new write | It gives its age, and is judged by how the log stood then |

A write gets a newer number only if the leader sends it back, and only after its copy has asked the kernel, and TLS, whether its client is still there.

## The beat

| Option | Outcome |
|---|---|
| Delete it | The simplest. By [its own figures](writes-keep-a-beat.md) that costs 54 ms of cores for each line and second, or three cores for sixty lines, on just the hosts that lack them |
| Append at once, and delay the sync and the fan-out | Not built. Every timer that takes a late commit for a lost datagram would have to know of it |
| Only ask the socket | Sound on one host. Across a network, a hang-up whose packet is lost would have 0.2 s more in which to be missed |
| **Propose at once, quietly, and keep the proposal at the leader** | Chosen. To the order it is now truly a slow network |

A host no longer counts as busy because others write to its disk. With idle cores and quick syncs, that made the usual write take 61 ms, to spare the disk some wear.

## Repeats

| Option | Outcome |
|---|---|
| Read the versions before the first try | A round trip for every write, and a stop of another point would not show |
| Send `baton-sent-us`, as the adapter does | A copy notes a failed first try as a rival of its own repeat. And that refusal is no verdict of the log, so the first try could still land |
| Never repeat a start | Each start would fail with the copy that it went to |
| **Send the age, and have the copy remember how the log stood** | Chosen. It is 200 entries in memory, and the verdict is the log's, under the write's key |

A stop is repeated undated, since its client still waits for it. The load generator's repeats are too: its writes of one point overlap on purpose.

## What is left in the shell

Putting a stream's requests in order as they arrive is still in `node`, with tests on a paused clock. The simulator runs all that follows.

## A wrong guess

For some forty minutes an OPC UA order that had waited was dated by when it was sent, as a repeat is. A halt counts from its entry, so a row's own reset or stop then voided the start behind it: an outside test had up to two thirds of 200 starts refused, with no fault. That was undone.
So a stream's order is still dated when it is handed in, within a second of being sent. It replaces no later write of its own points, but can pass another client's halt at another point that came meanwhile. To end that, the log would have to know which halts are of the order's own stream.

The same test found that a repeat which was older than any copy remembered got 503 for ever, and that one with a patience lost its conditions. Both are mended.
