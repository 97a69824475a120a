# A stop has one identity on both of its roads

**Status: built.** It changes how a stop [goes round the log](whatever-goes-round-the-log-is-an-override.md). No stored format changes.

## The problem

Outside tests showed six bugs in the direct road, most of them with no fault at all. They had two causes.

- **The road was a queue of requests.** It took 64 at a time, kept a refused one for a second whatever its deadline, and dropped a whole request when any of its points was written.
- **Nothing said that an override and an entry were the same stop.** One that took 1.1 s to save was both. Its override then outlasted the client's next write.

## The choice

1. **Every stop has a key.** Its copy makes one up if its client gave none. The entry has it, and so has each message to the holder.
2. **The holder keeps each point of a stop by itself,** under the point and the key. Each lapses alone, and is offered again if its client proves to wait still.
3. **Nothing counts stops.** A copy sends all that are open, packed into datagrams, at 32 datagrams in 50 ms. That is about 1,000 motors, and the next round goes on from there.
4. **A stop carries its deadline.** It echoes the holder's stamp, and says how much time it had left when that came. The holder takes it only within four fifths of that.
5. **A stop's own entry ends its override,** in the step that takes the entry. The holder then tells the log, in case its report is on its way there.
6. **That waits until the stops which the override replaced are over too.**

## Other options

| Option | Why not |
|---|---|
| Hold the 200 back until the log has heard of the override | A client that does not wait for answers has its next write in the log already |
| End an override at any saved stop of its point | A holder that is cut off may have missed a "shut" and an "open" from long before. [Pins tried that](a-halt-pins-its-point.md#other-options) |
| Let the asking copy tell the log which override was its own | That entry comes after the client's next write. A valve then opens late, and a start is lost, since its entry is no longer new |
| Put the key into the override's id, or into the section's state | A successor could then end it too. It takes a new stored form of every override, and a list of recent stops in the log for each point |
| Use the log's own name for the request | A stop that waits behind an earlier write has none yet, and a snapshot forgets it |

The log already had a room for made-up keys, from an earlier release. So they push out no client's key.

## The model

[`two_roads`](../../checks/modelcheck/src/overrides/two_roads.rs) lets a stop that has come to a majority go round the log as well, before or after its entry. It holds with three writes, and fails without each of these:

| Left out | What happens |
|---|---|
| The entry ends the override | The bug: a stop stands over a write that began after it was saved |
| The replaced stops end first | A stop and a start are saved unknown to the holder. Another stop is carried out, and then the first is repeated. Its entry would end both, and the old start lift them |
| The log is told | It lists a stop that control no longer uses |

**A wrong guess in the judge.** It first failed in 7 steps, where a start that overlapped the stop was saved after it. A stop that has an entry is a saved stop, and the log may order that so.

## What else it took

- **The date of an unsaved stop had to go with it.** Control takes back any order from before that date. A start that was sent in a row with the slow stop was saved, and then taken back. The date is now cleared when the stop's entry is taken, since the log has then ordered both.
- **A stamp is answered at once.** It used to go with the next repeat, 50 ms later, so a point that was written twenty times a second could never be stopped. Only the question is repeated now, so no two copies can start a storm.
- **Spent keys are told once for each commit.** One notice for each key would have rebuilt the whole set 1,900 times in a burst.

## What it costs

- About 25 bytes in the entry of each stop that has no key, and the same in the log's memory for up to 16,384 of them.
- One more entry after a stop that took both roads.
- A stop gets through only if a round trip to the holder takes under about 0.3 s. It could take somewhat longer when it might be late.
- A copy that cannot try to save a stop waits for the holder until the stop's deadline, where it waited for a second.

## What remains

- If the holder changes in the moment between a slow stop's override and its entry, the successor does not know its key. A write that follows at once is then listed beside the stop, as after any unsaved one. That is the safe side.
- A healthy copy takes 1,024 requests for the log. Stops beyond that go round it at once, so their clients get 503, "carried out", and control has them saved.
