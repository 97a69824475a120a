# A drain panicked on a half-removed line

**Found by** an outside test.

**How it showed.** `line remove` had failed on a silent rack, after unlisting the copies. `baton drain` panicked.

**Cause.** It took the first copy's answer without looking whether there was one.

**Fix.** It says to finish the removal.

**Test.** `a_drain_beside_a_half_removed_line_says_to_finish_the_removal`.

**Cost.** None.
