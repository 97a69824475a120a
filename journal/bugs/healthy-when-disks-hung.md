# A line was `healthy` though its disks hung

**Showed.** Every sync hung and every write got 503, yet no copy said that anything was amiss.

**Cause.** The log knew of a save that had failed, but not of one that never ends.

**Fix.** A save that has been in flight for over a second is a wait. A copy that has saved nothing for 0.7 s makes an empty save, so that a disk which hangs or fails on an idle line shows too. That save leaves the log's position alone, or an image that lacks nothing would seem old.

**Test.** `a_line_whose_disks_hang_is_degraded_and_says_why`, `a_disk_that_fails_while_nothing_is_written_is_noticed`.

**Cost.** One sync in 0.7 s at an idle copy.
