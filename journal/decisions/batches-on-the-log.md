# Batches on the log

**The choice: a record is a *book* in the log's state. A numbered line lands once, and a state that meets a line which it did not enter recalls its batch from the book and holds it.**

**The problem.** [The first version](batches-in-points.md) had no log. It kept a record in 8,000 hidden points for each unit, named things by ids, and after a loss of memory waited 5.5 s in the hope that no earlier holder's write was
still on its way. Revisions now renumber every point, so its lines would have changed their meaning too.

## Where a record lives

| Option | Why not |
|---|---|
| Entries of the log alone | Compaction drops them, and a copy that catches up by snapshot never sees them |
| A file beside the log at each copy | A copy that loses its disk needs a second way to catch up, and a recall needs to know that the file is whole |
| A ring of registers | As before: four numbers for a line, and no words |
| **Books in the state** | Chosen. The snapshot, its checksum and catching up are there already |

Only the last was built. Its price is that every snapshot carries the books, so they have a bound: 256 KiB each and 1 MiB in all, of which the heaviest book gives way first. A unit's present batch gives way to no other book.
One batch of the example is 48 lines and 1,741 bytes, and weighs 2,221 with its numbers and times, so a unit keeps about 118. A line has names, and no id. The state has none either: what it knows of a step or a recipe lies in
words that a revision carries by name.

Control knows only the index of an order's entry. That entry also puts its caller's name in a second book, under its index, and a reader joins the two. The first version carried the name in eleven hidden points.

## When a recall is complete

A holder that has lost the state may recall too early, since a request of the lost one's can still land.

| Option | Why not |
|---|---|
| Wait out the longest request | It rests on clocks, and the record is silent meanwhile |
| Fence the book with the holder's epoch | One epoch can lose a state and begin another. It also costs an entry before the recall |
| **Compare lines** | Chosen |

Each request has every unsaved line, with its number. The log refuses one that differs from the book anywhere. The step is given the book's lines and compares them with its outbox. So of two histories the log takes one, and if that is the lost
state's, the new one recalls again. It has moved nothing meanwhile, since it is held until its *own* line is saved. A blank state is only the case in which the outbox is empty. The recorder, its serials and the three stages of a recall all went.

A reseed can give up lines that a running state took for saved. The book then takes later ones and leaves a hole, which readers are told of. To refuse them would have stopped the batch for good.

## What the first version did wrong

| It | Now |
|---|---|
| let a batch go on after a revision had renamed a finished step, which then ran again, or an active phase's tare | It is *stranded* until a rollback, after which the record gives back what the revision took |
| left a phase's feed pump running at a hold or a fault | The pump stops, unless the hold logic still assigns to it |
| gave a phase's orders anew at every change of state, so a hold could restart a motor that an operator had stopped | Only at a step's start, and when an operator resumes |
| ran no logic while a restart waited for its save | The phase runs as `Held` until then |
| kept an abort of a batch that had not begun | A start clears it |
| [took a tare too early](../bugs/a-tare-is-taken-before-the-last-valve-has-shut.md) | A step waits for one more save |
| wrote a prompt's words into CSV as they were | They cannot begin a formula |

All but the tare were found by reading.

## What was run

| | |
|---|---|
| 100 batches in the simulator, on pairs, one failure at a time | 1,012 strikes: 604 elections, 380 changes of writer, 523 revisions. None held, no line missing, the worst dose 2.4 kg over. Doses are judged at the valves, and every output is the reference controller's, bit for bit |
| 60 batches in storms of up to five failures, with blackouts and 10% loss | 130 holds, all resumed. No dose short or repeated |
| 120 blackouts, 24 losses of a holder with its gateway, 12 safe states | Each held for the right cause, and was resumed to its weights |
| Real processes | One batch through a killed holder in Chromium, and one through a blackout, a revision and its rollback. The hundred were **not** run on real processes this time |

There is **no model check** of batches. A valve that is open when control is lost stays so until its device's watchdog shuts it, so a blackout can overcharge by that much.

## Not built

Branches in a recipe, batches that span units, a phase run by hand, BatchML, and an archive beyond the book's bound.
