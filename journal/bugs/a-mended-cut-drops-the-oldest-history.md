# A mended cut drops the oldest history

**Found by** an outside test.

**Showed.** A copy was cut off for half an hour. On mending that, it dropped ten minutes that were within `keep_hours`.

**Cause.** A mended second counted in both its files until they were merged.

**Fix.** Each period's seconds count once, and nothing expires that is within `keep_hours` by the calendar. See [the design](../decisions/history-that-lasts.md).

**Test.** `a_second_that_was_mended_counts_once`.

**Cost.** None.
