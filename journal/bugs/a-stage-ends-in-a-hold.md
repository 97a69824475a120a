# A stage ended in a hold

**Found by** a developer, by reading.

**It showed** as 0.8 s of feed for 6, if a timer ended its stage in any state, and the hold kept a stirrer on or took long to arrive.

**Cause.** The work's timers were kept from running out only in `Held`, with everything at rest. Otherwise the hold might need them to stop something.

**Fix.** Trial scans look three days ahead, a day at a time, with the timer run out and without. It is kept from running out if the hold would do the same either way. To compare a single scan would leave on, for the whole hold, a pump that is to stop 2 s after the stage.

**Test.** `no_stage_ends_in_a_hold_that_has_stopped_its_dose`, in `crates/control/tests/line/owners`.

**Cost.** Seven trial scans in each cycle while such a timer waits, within the phase's budget. If that does not suffice, the timer runs out.
