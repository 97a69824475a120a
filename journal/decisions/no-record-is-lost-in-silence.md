# No record is lost in silence

## The problem

Since alarms, orders and unsaved stops [left the log](records-are-made-where-things-happen.md), only the copies' archives hold them. [A second reading](a-second-reading-of-the-redesigns.md) found three ways to lose one with no word:

1. Every archive's disk is full or hangs, and then every copy dies. A `gap` named lost writes only, since only those have numbers that the log remembers.
2. Every archive is full until 16 MiB wait in memory. Later records were dropped, with no crash at all.
3. The other copies synced a holder's record within a second. A blackout that also took the holder's disk lost it.

Disks that fill together are the likely case, since the copies of a line write the same things at the same pace.

## The decision

**A full disk still takes records.** `records.reserve` is 2 MiB that are allocated ahead and written over in place, as a ring. It holds the archive's own lines, so a start just adds them again.

**Each copy notes how far it is sure,** every 5 s, in the reserve's first sector. A start doubts all that came later, unless the stop was orderly. The doubt ends when it has fetched the records of a copy that has no doubt itself.
If a majority are all in doubt, each records the same `gap`, dated by the latest of their times. To drop records, from the ring or from memory, puts a copy in the same doubt. So one rule covers every way of losing them (`records/coverage.rs`).

**Every copy syncs news at once,** and answers a search only after that. So whatever a copy has listed is on its own disk.

## Options

These were weighed by reasoning. Only those chosen were built.

| Question | Weighed | Chosen, and why |
|---|---|---|
| Room on a full disk | Keep a file of ballast, and delete it in need | Write in place. Whatever has filled the disk would take the freed room first |
| | Overwrite the archive's own oldest file | A new copy has none, and weeks of good records would pay for a full disk |
| | Put them in the log again | It is on the same disk, and saves nothing without a majority |
| Reserving | Write zeros | `posix_fallocate`. Sixty lines would write 360 MiB at their first start |
| Who gives way | The newest, which needs no ring | The oldest. The minutes before a blackout are the ones that somebody will ask about |
| Knowing of a loss | A flag that is set when the disk fails | A disk that hangs takes no flag. Only the absence of a note can tell |
| | Holes in the alarms' numbers | The lost ones are the last, so there is no hole |
| | A gap for each ring that has wrapped | False whenever another copy has those records |
| Who records the gap | The holder | Every copy, with the same time and words, so that they are one record. The holder's disk may be the one that is still full |

## What it costs

- **Every blackout has a gap,** even if nothing was lost. Disks that hung for an hour before it, and a blackout an hour earlier, leave the same bytes. The record says "not sure", and its time is also the best word on when the power failed.
- One sync of one sector every 5 s at each copy, and one sync at each standby for each batch of news. An idle line now notices a disk that hangs.
- A copy says `incomplete` until it has decided, which takes 2 s if one is absent.

## What remains

A copy that has run all along vouches for one that comes back, though it may have been cut off from it. So a survivor whose disk hangs from before it loses the others, and which then dies, loses what it alone saw with no `gap`.
The others have then recorded its `SYS-COPY` alarm, unless the disk hung within 10 s of the cut, and the next holder records each alarm as `found so`.
[That has since been mended](../bugs/a-survivors-records-are-lost-in-silence.md).

## Tests

`records/crashes.rs` runs three archives on real files through 60 drawn stories. With full disks nothing may be lost. With dead ones, each loss needs a gap from no more than 5 s before the trouble began.
`lasting_records/crashes.rs` kills real copies as soon as one has listed a change, and then takes the other two's files.
