# A blackout repeated a dose that waits for its pump

**Found by** an outside test.

**It showed** as a dose of 30 s that was fed for 52 s, though the record had 20 s of it.

**Cause.** A timer was recalled only if the work would run it just after the blackout, when every pump is off. A `TP` was never reported, since its `Q` is on while it counts.

**Fix.** A timer that does not run at once is owed its count, and gets it when it does. The same trial scans then rule out a total that already has that time. They compare with the record's outputs, since the wait may have reset those. A stop or an abort cancels the debt, as it may use the timer afresh. Any timer with time left is reported.

**Test.** `after_a_blackout_a_dose_goes_on_whenever_its_timer_next_runs`, in `crates/control/tests/line/owners`.

**Cost.** In a timed phase, a word for each timer and each output. One more for each phase.
