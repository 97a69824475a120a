# A write that failed lands long after, when its copy restarts

**Showed.** A write got a 503, and its copy died with it on disk. Much later another copy died and the first returned. The valve moved.

**Cause.** With too few witnesses, a provisional copy takes up whatever was pending on its disk, since it may have been saved.

**Fix.** By default it [waits for the witnesses](an-old-image-hides-a-saved-write.md), which lack the write, and drops it. After a blackout, or if the absent copy comes back by a restart too, such a write can still land, because then nobody can say that it was not saved.

**Test.** `a_failed_write_does_not_land_on_a_line_that_has_run_without_it`.

**Cost.** That wait.
