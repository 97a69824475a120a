# A resume repeated a dose that had run on

**Found by** a developer, by reading.

**It showed** as 9.2 s of feed for 6, when a hold kept the feed open and stopped a stirrer. Release 0.2.0 was sound.

**Cause.** A resume put every timer back, unless the hold had kept all of the work's outputs going.

**Fix.** A trial scan runs each timer out, to see which outputs it switches off. The timer goes on if the hold keeps those.
The first version failed the generated test, which showed two older mistakes: a timer went on for a stirrer when the dose was already over, and the time up to the safe state was counted by both the hold and the work.
If one timer switches off both a kept output and a stopped one, no count suits both, and the stopped one gets its whole time.

**Test.** `a_dose_that_ran_on_through_a_hold_is_not_repeated_for_the_sake_of_another_output`, in `crates/control/tests/line/owners`.

**Cost.** Two trial scans for each timer while a hold keeps a part of the work going, within the phase's budget.
