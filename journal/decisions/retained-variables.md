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

## Four faults that an outside test found

| Fault | Cause | Fix |
|---|---|---|
| A returning majority lifted a lock-out that a survivor had set | The survivor's bookmark was stale, so the newer one was taken whole, over a running state | See below |
| A retained `Began := TIME()` lost its age, and a feed of 60 s ran for 115 | The clock was saved only when a variable changed | A program that calls `TIME()` and retains a number saves once a second |
| A stop lost a retained `INT` step, though the `START` that the same scan had cleared was saved | Only `BOOL`s and enumerations were urgent | So is a whole number that stood still in the step before. A count of scans still costs one entry a second |
| A retained `FALSE` followed a new initial value of `TRUE`, if the line was stopped for the revision | What had its initial value was left out of the bookmark | Every value is in it. The limits had always been reckoned so |

For the first, to keep the running state whole would lose a lock-out that was *saved* while the survivor was away. So the two are merged by variable, as a survivor's writes are: what it has changed stands.
The log keeps only the newest bookmark, and a new holder never saw the old one, so the state has a bit for each variable that has changed without a majority.
We first took that from whether a step is *confirmed*, and `control`'s rig, which had been told the same, agreed. The finder's script still failed: a survivor's steps count as confirmed. So a test on real processes has it too.
A count that both have moved keeps the survivor's value, and lacks what that had missed. To add the two would be right for a count and wrong for a setpoint, and nothing says which a variable is.

## Backups

A backup has each value by name, as exact text. A JSON number would round a `LINT` in most tools, and could not tell a `TIME` from a count. The bookmark's own bytes could not be read or corrected.

`baton init --backup` puts the bookmark on the first disks. `baton restore` saves one with a number far above the present, so that it beats any in flight, and a mark that starts the program again.
To slip the values under a running program would mix two pasts, and two clocks. It has a flag of its own: a counter always differs, so under `--with-modes` every restore would have put it back.

## Limits

- The program acts before its value is saved. A blackout loses the last round trip of a flag, and the last second of a number. Under a token nothing is saved until a majority is back.
- A phase is refused if it retains anything, since each of its steps begins from initial values.
- The bookmark of a removed program stays, and a later program with its tag takes the variables that match. That is what a rollback needs. Nothing frees it.
