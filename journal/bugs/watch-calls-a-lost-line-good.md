# `baton watch` called a lost line good

**Found by** an outside test.

**It showed** as a last line of `good`, fifteen seconds after the copies were out of reach.

**Cause.** It marked values only when an event came.

**Fix.** It prints them as `stale` once it has tried for a second to open a watch.

**Test.** `a_watch_shows_new_units_outlasts_a_removed_point_and_calls_a_lost_line_stale`.

**Cost.** None.
