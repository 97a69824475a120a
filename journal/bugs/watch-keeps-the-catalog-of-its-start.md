# `baton watch` kept the catalog of its start

**Found by** an outside test.

**It showed** as values in the old unit, and a watch of a pattern that ended when one point was removed.

**Cause.** It fetched the catalog once.

**Fix.** It fetches it again when an event names another revision, and matches its patterns again.

**Test.** `a_watch_shows_new_units_outlasts_a_removed_point_and_calls_a_lost_line_stale`.

**Cost.** One request for the status whenever it opens a watch.
