# A stirred hold uses up a timed dose

**Found by** an outside test, on real processes.

**How it showed.** A stirrer stayed on through a hold, and the dose's `TON` ran on with its valve shut. The batch was complete with 21 kg of 100.

**Cause.** A hold counted as work if any output at all was on.

**Fix.** It counts only while it keeps going all that `Running` would. Otherwise a resume puts the timer back. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** Never to count it: a dose that goes on through a hold would be given twice.

**Test.** `a_dose_is_whole_whatever_stays_on_through_a_hold`.

**Cost.** Two trial scans in a timed phase's hold, within its budget.
