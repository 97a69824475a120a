# Blocks run in the order of their dependencies

**Problem.** Motors ran first, then loops, then alarms, each in the order of the file. So a trip moved along a chain of blocks by about one in each cycle, and [a start had to wait](../bugs/a-start-overtakes-its-permissive.md#chains-of-blocks)
until the holder saw its chain at rest. That left two bugs, with no fault needed for either. A motor in automatic, which has no order that could wait, started on a permissive that was about to go. And of thirty motors that were
started in a row, each needing the one before, 26 ran before the deadline passed. Calculations and programs would have made every chain longer.

## Options

| | |
|---|---|
| Run the blocks again until nothing changes | A motor that starts in the first pass has started, a timer would count twice, and a circle need not end. Not built |
| Make every permissive wait for its chain | Mends the first bug and worsens the second. Kept only for chains that cross gateways |
| Ask the engineer for the order, as function block diagrams do | A wrong order is silent. Not built |
| **Sort the blocks** | Chosen. One step then carries a change through any chain behind one gateway |

`model/src/blocks/reading.rs` says once what each block reads. Control's order, the holder's waits, the alarms that may not queue and the check of timings all come from that. Before, each of the last three had its own list.

**Circles.** Leaving a whole circle in the file's order was the first idea. But a program that starts a conveyor's first motor and watches its last puts every motor in one circle, and the row would lag at each again.
So a circle is cut only at its first block, and the rest are sorted by the same rule. Programs come before motors and loops in that choice, so a program's order always takes effect in its own step.

## What still waits

A link *lags* if it crosses gateways or closes a circle. A start waits only if its chain has one, and only for the writes to blocks that lie beyond it.
At first it waited for every block of such a chain, which would have let one remote permissive at the head of a conveyor slow the whole row.

- A value that may free a motor in automatic waits as a start does. It cannot be taken back, so at the deadline it takes effect.
- A program's inputs wait only for other gateways. Nearly every program is in a circle with its motors, and its inputs would each have cost a cycle or two, one after another.
- A condition is at rest when its verdict is. A value that goes into arithmetic has no verdict, and noise may keep it moving for ever. Such a chain is at rest once every gateway in it has committed as many steps as it has blocks with a lag.
- The holder cannot tell whether a write to an expression forbids something or allows it. So each waits for its look, a round trip, and only a plain condition's can go ahead as a halt.

| In the simulator | Before | After |
|---|---|---|
| A motor in automatic starts on a permissive that an earlier stop takes away, of 12, with that stop behind its own gateway and behind another | 12, 12 | 0, 0 |
| Motors that run, of 30 started in a row behind one gateway | 26 | 30 |
| Cycles for a trip to pass a motor, a loop, an alarm and two calculations and reach another motor | | 1 |

One story had a loop that tracks at the end of a chain. It now does so in the line's very first command, which the judge took for a bump, so that loop tracks to where its valve stands.

## What remains

- **`a-long-row-across-gateways-expires`.** If each motor of a row is behind another gateway than the last, each start still waits two or three cycles for the one before, and its 5 s count from when it was given.
- The `release` model now has links that run in order, and noisy ones, and breaks without the rounds. Its links are all of one kind, and it has no motor in automatic, so only the stories check those.
