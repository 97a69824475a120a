# A phase's checkpoint

**The problem.** After a blackout a phase had only its outputs, and up to three timers from a report of up to 10 s before. An outside test found three doses that were given twice: one that had finished, a hold's, and one whose timer a revision had renamed.

| Option | |
|---|---|
| More timers in each report, and more reports | Not built. One report a second fills a record in about a quarter of an hour. Stages and sums would still be lost, and trial scans would still have to guess which timers to set |
| A second record, saved by itself | Not built. It can be ahead of the batch's record or behind it, and one stage's timer would then meet another's number |
| **A bookmark: one more line in each append, of which the log keeps only the highest** | Chosen. It is saved in the same entry as the record's lines, or refused with them |

**What it has.** For each phase that has begun its work: the variables that differ from their initial values, the clock, the orders that a resume gives again, and what a hold has left its loops. All go by digests of their names, so any revision can read them.
That also shows when a revision has taken a variable away. The bookmark is then left as it is until the rollback.

**Logic for 0.2.0** may ask `MEMORY_LOST()`, take its recorded total as a base, and add a timer that it expects to begin at zero. With its timer back, it would stop short. Trial scans find that case, and such a phase gets only its inputs, outputs and answers.

**An exact restore alone failed** for `T(IN := PumpRuns)`, which the first scan after the resume resets. Such a timer gets its count back when it next starts.

**Cost.** One entry of the log each second for each unit whose phases are changing, of about 12 bytes for each such variable. A checkpoint of over 1 kB is renewed at 1 kB a second, and a phase that has changed over 32 KiB has none.
Under protocol 14 there is none either. The periodic reports are gone from the record.
