# A bad sector kept a line dark

**Found by** an outside test. After a blackout, one sector of a copy's log gave EIO. That copy ended at every start, and the others waited for it.

**Cause.** Any error in reading the file refused the start.

**Fix.** The errors by which drives and file systems report damage make the disk corrupt, and what precedes the damage is kept. Others, such as a wrong owner, still refuse, lest a sound log be replaced.

**Test.** `a_file_that_the_disk_cannot_read_is_a_corrupt_one`.
