# A line was `healthy` though its disks hung

**Showed.** Every sync hung and every write got 503, yet no copy said that anything was amiss.

**Cause.** The log knew of a save that had failed, but not of one that never ends.

**Fix.** A save that has been in flight for over a second is a wait. Like a full disk, a hung one shows only once something is written to it.

**Test.** `a_line_whose_disks_hang_is_degraded_and_says_why`.

**Cost.** None.
