# A past clock error ends all history

**Found by** an outside test.

**Showed.** The clocks were a year fast, and were put right. Every new file was then deleted as it was sealed.

**Cause.** The oldest file was the one with the earliest date.

**Fix.** Files are dropped in the order of their recording. See [the design](../decisions/history-that-lasts.md).

**Test.** `what_was_recorded_last_is_kept_after_a_clock_was_a_year_fast`.

**Cost.** Longer names of files, once a clock has gone back.
