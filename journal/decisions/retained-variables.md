# Retained variables

`VAR RETAIN PERSISTENT` was accepted and did nothing, so a blackout lifted a lock-out and opened a feed. An outside test showed it with `baton try --blackout`.

| Option | |
|---|---|
| Refuse the words | Safe, but most real programs have them |
| Make each a written point | Saving and backups would come free. But a point holds no string and no 64-bit count, a totaliser would write in every scan, and a blackout could find half of one scan's values |
| The gateway's log, as for trips | Lost with its disk, and a pair has two |
| **A bookmark in the log, as a phase's checkpoint is** | Chosen. One entry has all of a scan's values, by name and type, and only the newest is kept. Both use `program/packing.rs` |

These options were weighed by reasoning. Only the last was built.

**When it is taken back.** The first thought was "in the first step of a blank state". But a copy may learn of the bookmark after that step, and would then overwrite a lock-out with initial values.
So the state keeps the number of the last bookmark that it issued, and takes any with a higher one. A blank state is one case of that. A takeover never is, since only committed states issue any.

**When it is saved.** A phase compares a digest with the last that it *saw*. Here the variables are compared with what the log *has*, because the body is made when it is sent: a value that changed and changed back
could otherwise stay saved wrongly. One bookmark is in flight at a time. A flag goes at once, and other values once a second, so a totaliser costs one entry a second.

**Timers.** A retained `TON` holds a reading of the program's clock, so the clock is saved with it and goes on from there. To shift only the standard timers would have left `Began := TIME()` wrong.

The copy told control of a book only if its *lines* were open, so a book with only a bookmark would never have been seen. `control`'s rig has no log and cannot show that. The simulator and real processes do.

## Limits

- The program acts before its value is saved. A blackout loses the last round trip of a flag, and the last second of a number. Under a token nothing is saved until a majority is back.
- A backup has no books.
- A phase is refused if it retains anything, since each of its steps begins from initial values.
- The bookmark of a removed program stays, and a later program with its tag takes the variables that match. That is what a rollback needs. Nothing frees it.
