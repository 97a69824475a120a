# A dose is counted again as it was fed

Code: `crates/control/src/batch/shares.rs` and `readings.rs`. It builds on [a dose is an interval](a-dose-is-an-interval.md).

## The problem

What a person adds to a dose is counted again by the phase's logic, with its feeds shut. That took two things for granted, and both gave wrong amounts.

- That a second of one feed is as good as a second of another. [Water got 3.8 s of 6](../bugs/an-overrun-is-taken-from-the-next-feed.md), since acid had run over.
- That logic counts the same with its valve shut. [A timer that waits for its flow gave 51.9 s of 30](../bugs/a-dose-that-waits-for-flow-is-repeated.md).

## Whose time it is

| Option | Result |
|---|---|
| Spend it only on the feeds that were on | Right for a silent rack. After a blackout it repeats all that a survivor gave of the next feed |
| Take an excess of up to a watchdog for an overrun | A guess. Two stories that we already had, one of each kind, look the same to control |
| One question for each feed | A valve and its pump would be asked about twice, after every upset |
| **Ask for the total, and about one feed only when the logic wants it and another can have had its time** | Chosen. An upset within one stage still needs one answer |

Each feed has a share of the doubt, and so of the answer. The logic's time runs only while every feed that it asks for has some to repeat. What the logic never counts is recorded as that feed's overrun.

## What the logic sees

| Option | Result |
|---|---|
| Refuse such a phase in `baton check` | To prove the flow is good practice, and the file has only one reading |
| Hold, and say that the count stood | The operator could then only abort, or give it all again |
| Open the feed, and jump the clock once the flow is back | Nothing says when that is, and a jump passes the end of a stage |
| Run a shadow of the phase beside it, and end with whichever ends first | A total of a noisy flow ends early, with no word |
| Always show the readings of the last feeding | Every dose would be blind meanwhile, to help a few |
| **Show them only if the count goes by them** | Chosen |

These were weighed by reasoning, and only the last was built.

Whether a count goes by them is tried, and not inferred. A scan has no effect until it is kept, so control runs it on both sets of readings, at once and a week later, and compares what the logic has decided.
If the old readings give a decision that the present ones never would, the shut feed has stopped a count. Then:

- time that was fed is counted under the old readings, unless the present ones make the phase `Done` or `Failed`;
- afterwards, and through any hold, the logic sees the present. A `TON` that only those readings have reset is put back, and stands until they return;
- logic that counts under neither gets its feed. Once it counts, the feed shuts again.

That costs up to 10 scans in a cycle, or about 55 if the phase has a time limit. It happens only while a dose is interrupted, and for 2 s after.

## Wrong guesses

The generated test, `owners/feeds.rs`, failed 90 of its first 400 seeds.

| Guess | What showed |
|---|---|
| Logic counts if any variable goes by the time | A time limit always does. So the later scan is the latest that does not set `Failed`, found by halving, and only switches, whole numbers and assignments count |
| Compare the later scan with the present one | In the scan that ends the feed they agree, so the dose never ended. 89 of 600 seeds still failed, and then 47 of 1,000 |
| One later scan is enough | A timer that has yet to start begins in it. It takes two |
| The readings of any scan that fed will do | Just after an opening the meter still shows nothing. A guard's timer was then the one that was kept, and the valve chattered |
| Count again by the time that has passed | A gateway's restart spent 2.8 s at once, beyond the end of the stage. It is now a cycle for each scan |
| Once a feed really opens, all that is left was an overrun | An answer of 3.7 s for 4 then repeated the whole of the next feed. It takes 2 s of new feeding |
| Feeds that are asked for together have been on together | A carrier can have run alone, before the other joined it |
| Each rounding within the tolerance is harmless | Two gave a feed 0.7 s too much, in 2 of 10,000 stories. What a feed has forgone now counts against its tolerance |
| An answer about one feed can be taken from all the others at once | A carrier's time overlaps theirs, and an earlier overrun is not theirs to give. Later feeds now give way only as the logic counts |

## What remains

- The shares are the weak part. Five runs of 10,000 fresh stories each found faults in them, mostly with three feeds and several upsets. The last two runs found none, and [the one story that failed between them](../bugs/several-answers-shorten-a-later-feed.md) is fixed. To ask about every feed after every doubt would delete most of `shares.rs`, at the price of more questions.
- If a blackout has lost every reading of a feed's flow, that feed opens for its meter's lag, even if it has had its amount. The record has that.
- A guard that ends the feed without `Failed`, or that asks a person, passes for a count. The phase then counts again under the present readings.
- Only a `TON` is put back. Logic that resets its own count when the flow stops does so in a hold too.
- While it counts again under old readings, a phase's other outputs go by those too.
