# A healed cut erased the only true readings

**Found by** an outside test, which left one copy alone with the gateway.

**It showed** as a flat, stale 10 at every copy, where one had recorded a peak of 85.

**Cause.** A copy that was cut off recorded live readings as stale. And mending took whole seconds, from whoever had the fewest stale points, in whole percents.

**Fix.** [History is mended point by point](../decisions/history-is-mended-by-point.md), which also has the attempt that failed.

**Test.** `what_only_a_copy_in_the_minority_saw_is_in_every_history_after_the_heal`, `after_a_split_every_history_has_each_reading_that_any_of_them_saw`, and splits in the generated test.
