# A survivor's failed write came back

**Found by** an outside test. A survivor's syncs failed, so a write got 503. When that copy was started again, long after, the write opened a valve.

**Cause.** The frame was in the file though its sync had failed, and taking it back needed another save.

**Fix.** A write is given only to a disk that has completed a save since it came. If the disk fails just then, the next life drops the write all the same, when the receipt shows that its save never ended. Nothing is merged before it is answered.
Marking each write as firm in a second save was no better, since that save can fail in the same way.

**Test.** `a_write_that_a_survivors_failing_disk_refused_does_not_come_back_with_that_disk`, and `a_survivors_write_is_not_taken_from_a_save_that_never_ended`.

**Cost.** One more sync on an idle disk, unless [that is very slow](a-slow-survivor-takes-no-write.md). One case is left: the disk begins to fail in the write's own sync, keeps the frame, and the machine reboots, or that save was a whole image. That file is the same as one whose sync was answered.
