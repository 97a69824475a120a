# One desk for many lines

**This is not in the product.** It was taken out before any release, since the release after 0.4.0 adds no features. Commit 23c7d85a has it whole.

Code, in that commit: `console/views/shift.js`, `console/model/turns.js` and `crates/baton/src/many_lines.rs`. `scripts/measure-desk` times them.

## The problem

Twelve reactors waited for a sample at once, and neither the plant's page nor `baton alarms` showed one. The tiles had epochs, and most commands took one line.
With 60 lines the page must be usable within 2 s and a command must answer within 1 s, and an idle node must do no more than before.

## How the page learns of batches

| Option | Verdict |
|---|---|
| A question raises an alarm | It is no fault, would fill the journal, and an acknowledgement would hide it while it still waits |
| Ask each line for `/v1/batches` too | Twice the calls, with every recipe and every step's values in each, and two answers of different ages on one tile |
| A copy that collects the plant's state | Lines would share something, and it would cost while nobody looks |
| **Add each unit's batch to `/v1/overview`** | Chosen. No new call. It is made from the saved record when it is asked for, so a node that nobody asks does nothing |

A question is known by its line, its batch and the line of the record that asked it. So one that is asked again sounds again, and a change of copy sounds nothing.

## A silent line

The page asked 24 lines at a time, since calls that queue in a busy browser time out and pass for dead copies. A frozen line kept its place for 3 s, so 24 of them stopped all the rest.

| Option | Verdict |
|---|---|
| Ask lines that were silent outside the bound | The first round knows of none, and that is the one that the 2 s are for |
| Give up a place after a fixed time | In a busy browser every call is that slow, so the bound would be gone just when it is needed |
| **After three times what answers usually take,** and at least 0.3 s | Chosen. The call goes on outside the bound. The line's other copies are asked then too |

A command cannot redraw. To give up on slow lines after a second would call a sound, distant line dead. So it prints what has come after 0.75 s, and then the rest.
A line none of whose copies gives its status within 1.5 s is asked nothing more. Each of its requests would have waited 4 s at each copy. JSON is one document, and waits for that.

## Figures

Fourteen lines with 28 waiting questions, on six cores. Each is the median of three runs, in milliseconds, until every line that answers was shown.

| | Whole | A copy of each line frozen | Half of the lines frozen |
|---|--:|--:|--:|
| The page, as first built | 686 | 698 | 694 |
| The page, drawn at each line's first answer | 670 | 846 | 702 |
| `batch status`; `batch list`, `alarms` and `get` are within 10 | 27 | 192 | 758 |
| `records`, as first built | 20 | 4,174 | 757 |
| `records` | 45 | 496 | 761 |

Sixty such lines, in a release build on a quiet machine, met both targets. The page's worst run is in brackets.

| | Whole | A copy of each line frozen | Half of the lines frozen |
|---|--:|--:|--:|
| The page | 912 (995) | 1,210 (1,383) | 870 (981) |
| The slowest command | 94 | 549 | 757 |

Four lines then made 118 batches beside 1,066 writes, while 24 copies were killed or frozen in turn. None of 525 runs of `batch status` left out a line or a waiting question, or showed one that had been answered.

## Wrong guesses

- I left the horn to alarms and questions. An outside test froze a whole line, which can raise neither, and the desk fell silent. A line none of whose copies answers now sounds it too.
- I thought that only a dead *line* could be slow. `records` asks every copy, and one dead machine has a copy of every line. A copy that the others do not hear now gets 0.3 s to show that it runs. For one named line the command is as patient as before.
- I took most of the page's time for the wait until the next redraw, which comes every half second. To draw at once showed no gain, in a run in which the machine was busier and the commands took twice as long.

## What remains

- `get` with a pattern of *points*, or with none, fetches each line's whole catalog. Name the points.
- Orders take one line. A pattern is refused, even one that matches a single line.
- To explain a trip was not begun. A ring of each cycle's readings would cost an idle gateway or holder in every cycle, and history has neither that rate nor the valves.
- A token is still made for one line or for all.
