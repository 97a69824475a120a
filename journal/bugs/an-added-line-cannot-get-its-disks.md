# Every machine refused the first disks of an added line

**Found by.** An outside test of the runbooks on several machines.

**Showed.** They said that the first line's nodes had disks already.

**Cause.** `rsync --remove-source-files` leaves empty folders, which travelled again and passed for disks.

**Fix.** An empty folder is no disk.

**Test.** `the_empty_folders_of_disks_that_have_been_used_keep_no_later_line_from_its_own`.

**Cost.** None.
