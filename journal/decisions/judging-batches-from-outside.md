# Judging batches and power cuts from outside

**Problem.** Batches had met random faults only in the simulator, which shares their code. No record of real processes had a lost unsynced write, since a killed
process leaves its writes in the kernel's cache. And every "old disk" was a copy of files, which Baton recognises, so none tested a rollback that leaves no sign.

## The kettle

| Option | |
|---|---|
| The example's resin kettle | A batch took 42 s, and its valves do not say which batch opened them |
| Add a recipe to the rig for pairs | Its rule against a lost cycle needs an idle machine, so CI could not run it |
| **A rig of its own, on the same paired line** | A batch takes 8 s. It shares that line's nodes, faults and recovery |

Each batch opens its valves to a position of its own, and a program puts the number of each scan on an actuator. So the rack's log alone gives what went into which batch, and tells a
computed scan from a write that only holds. An overcharge is counted in scans, not in kilograms: a stalled machine adds kilograms too, but only a wrong answer adds scans.

## The disks

| Option | |
|---|---|
| A file system on a loop device, copied at the cut | Not built: it needs real root, and the check runs in a user namespace |
| A library that holds writes back until their sync | Not built: it would have to serve reads too |
| **A library that keeps each file as it was at its last sync** | 30 lines. After the kill, the check rewrites the file in place, sector by sector |

A snapshot holds hard links beside the contents and the extended attributes, so a rollback brings back the very inodes, with their times of birth. Both faults give the machine
a new boot id and an empty `TMPDIR`. Neither undoes a rename that was not synced.

To see that the cut bites, the library was made to ignore 39 of 40 `fdatasync` calls. All three lines then stayed down after one blackout, and the check failed.

## What it found

Sixteen kettles completed 344 batches through 168 episodes, on a machine with a load of 100 to 230 on 32 cores. In those, 96 point logs lost an unsynced write, 40 of them at random by sector.
No step was repeated, skipped or overcharged by a scan, and none of 19,728 lines of a record was lost.

- **A blackout overcharges.** An open feed stays open until the rack's watchdog trips. The example charged 1,325 kg for 900, and said so in its record. No controller can help that, but the guides were silent, and now say it.
- **A force can end early.** One of 2.5 s, asked for at a copy that had been cut off for 0.5 s, was over 1.95 s after the request.
- **A wrong guess of the check's:** that a step is `starting` only once. Eleven batches broke that rule. A step that is held while it starts has moved nothing, goes back to `idle`, and takes its tare anew.
  The rule now gives a step's whole life as a pattern, which allows just that.

## Three mistakes that `check` passed

A step that left out its amount was complete at once, so the batch lacked that ingredient. A phase that never set `Done`, or that assigned to `State`, hung. `check` now refuses all three.
An input may still be left out if its initial value is not 0. The first thing that this rule refused was the example's own cooling step, which had left out its time on purpose, and now says `Seconds = 0`.

## Trains, formulas and `healthy`, for 0.4.0

Lots, formulas and shared vessels rested on their authors' tests alone. So did the word `healthy`, which only a recorder outside this repository judged, and which that one demanded even beside a listed override.

| Option | Verdict |
|---|---|
| Give the kettles themselves a shared tank | Their rules would need exceptions for waiting and leftovers, and be the weaker for it |
| Run the emulsion example | Its valves do not say whose batch opened them |
| **Two trains beside each kettle, which come to two tanks in opposite orders** | A careless sequencer would deadlock at once. One output names the batch, and another its amount |

Two minutes on three lines gave 325 batches, 582 turns at a tank, 41 holds for leftovers and 2,406 changes and reads of formulas. No rule found a fault of the product.

`healthy` is judged in rests of 3.5 s, after half the recoveries, since episodes follow each other too closely for its 2 s to pass. The other half still strike a line that has only just healed. In 188 answers no override was listed, as the operator soon writes every point again. So that branch was tried by hand, with an unsaved stop.

Four rules were wrong at first, two of them new:

- B13 overlooked that the rack's log rounds, and B14 that a read of formulas gives 200 with `confirmed: false` when no majority answers.
- B8 took a copy's note that "some forces, writes or actions may be missing" for a line that was later lost. It also refused the end of a force in a blackout, which is learned seconds later and dated back. Only those two texts are let through.
- O7 did not know that a gateway with a spoiled disk obeys no token. It now counts that as an exception, if `grant` has named the gateway and no majority has driven it since the spoiling.
