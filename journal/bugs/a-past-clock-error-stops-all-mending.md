# A past clock error stops all mending

**Found by** an outside test.

**Showed.** A clock was an hour fast for a while. A later hole was neither mended nor borrowed.

**Cause.** The note of how far it had mended stayed in the future.

**Fix.** A step back counts as a loss, which voids that note. Borrowing no longer goes by it. See [the design](../decisions/history-that-lasts.md).

**Test.** `a_hole_is_not_filled_by_what_a_fast_clock_has_left_there`.

**Cost.** None.
