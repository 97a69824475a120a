# A stalled drive thread gets a write with another's dates

**Showed.** Only in reading the code.

**Cause.** When the queue to the drive thread is full, notices of writes are merged. The merge kept the first notice's reckoned dates, and dropped the later ones.
By those dates control tells whether a write came after a halt that went round the log. So a write that should lift such a halt could be taken for an earlier one.

**Fix.** Each point keeps the dates of its last write.

**Test.** `writes_that_wait_for_a_stalled_drive_thread_keep_the_dates_of_each_points_last`.
