# A halt keeps its key

**Choice.** Control's state keeps the key of each point's last halt, by either route, and the reply that saves a halt brings its key to the log. A repeat is passed over only if it would undo a later write. In any doubt the stop gets through.

## The problem

[Two stories](a-second-reading-of-members-ceilings-and-pins.md#pins) stopped a motor again after a later start. In one only control had saved the stop, with no key. In the other a successor lacked its entry. Both now pass.

| Part | What it mends |
|---|---|
| Two more words in each pin: the last key, and its time | A repeat that goes round the log, to a holder whose log lacks the key |
| `Operation::KeyedReply`, and a part of the state's annex | A repeat that can be saved. Its copy answers with the reply's version, after an entry that changes nothing |

Both are zero or left out until there is a halt. Stored bytes keep their meaning.

## Other options

These were argued, and not built.

| Option | Why not |
|---|---|
| Save the repeat, and let control take it back | A step takes only a point's newest write, so the repeat could hide a fresh stop just before it |
| Use the key up, even if the reply is passed over | The repeat is answered "saved", while the log still shows an earlier start |
| Let the log itself judge the repeat | A first write that was only slow would lose its note in the ledger. And the log cannot tell a mark from the rest of a batch |
| Keep the key in control's state for good | After 10 s a key may name a new write, and that stop would be lost |

## What remains

`a-repeated-stop-is-carried-out-again` stays open. The first two cases have stories that are expected to fail. The others were found by reading.

- Another halt of that point has replaced the key.
- The repeat goes round the log more than 10 s after the first. The driver is not told the keys of replies, since it would take one for the client's own entry, and forget the pin's date.
- The start was saved before control's reply, or the batch had more than halts. The repeat is then that write's first landing.
- The repeat's copy has yet to apply the reply or the start.
- A successor lacks the entry, and the section took the stop and the start in one step.

## A wrong guess

That a successor which is cut off from the log would still hold the line after 10 s. It hands it back after 3 s.

## The other issue of pins

`a-blind-write-keeps-a-wrong-date` was not attempted. A blind copy cannot know whether there is a halt, so a write's age would have to travel on every line.
To count back by the log's clock instead trusts that the leader was not paused, and if it was, an earlier write lifts the halt.
