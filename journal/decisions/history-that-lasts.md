# History that lasts

**The problem.** Outside tests found fifteen bugs in [history](history.md). Most had one of four causes:

1. A date was taken for the truth, and for the order of recording.
2. Two marks, of what had been mended and of what had been dropped, were set in one place and had to be reset in many.
3. Nothing said what a history lacked: neither to the line's health, nor in an answer.
4. No unit was recorded.

## Clocks

| Option | Why, or why not |
|---|---|
| Fetch nothing from a history whose clock differs | Its misdated files spread as soon as its clock is put right, and its own answers are wrong |
| **Record by the clocks of a majority** | Built. A history compares at its start, every 5 s, and before the first second after a step. So one wrong clock misdates nothing |
| Of two recordings of a second, believe the later | Right after a fast clock. After a slow one it hides true history |
| Move misdated seconds to their true time | It rewrites files on a guess, and a file never changes |
| **Keep both, and judge by the steps** | Built, for when most clocks are wrong together. Each step back begins a *spell*, which is in the names of its files. The verdict follows from the names, so a later step can reverse it |

Clocks that go back and stay there look the same whether they were fast or are now slow. The later recording is then believed, and the earlier is kept.

The generated test, `no_fault_of_one_history_or_error_of_the_clocks_loses_or_changes_a_sample`, broke these first attempts, which the outside scripts had passed:

| Attempt | What broke it |
|---|---|
| Order files by their spell, and then by their date | A mended piece takes the present spell however old it is, and so pushed newer seconds out. Now a file's age is its date, but no later than the start of any later spell |
| Keep the spell only in the names of files | A file that was lost, or had expired, took a step out of the reckoning. The file `spells` lists them too |
| Only rank a misdated recording below a true one | When the true one was damaged the misdated one filled the hole, which was then never mended |
| Let any step forward undo a step back | After the same error twice, the true time between them was taken for false. Now a step that is itself taken back undoes nothing |

## What is lacking

The store counts its *losses*: damage, a file that has gone, room that has come back, a new spell. A note of how far another history has been mended from holds only for the count at which it was made, so nobody has to reset it.
A history is ready when it has such a note for each other that runs, up to its own first second. An answer borrows whatever it lacks, and uses the notes only to say whether one that is away may have more.

Not being ready shows as `up: false` with a trouble. A field of its own would be refused by a copy of release 0.2.0.

## Units

A format 2 would have had to wait for the end of an upgrade, and old files for a migration. But the parser of format 1 ignores what follows a value. So the units follow the feed, a journal's names and a block's columns, and each release reads the other's files.
