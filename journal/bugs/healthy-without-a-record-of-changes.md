# A line was `healthy` though no copy could record a change

**Showed.** With each copy's `changes` directory on a full disk, three saved writes left no record, and `baton status` said `healthy`.

**Cause.** The thread that writes the record counted its failures for Prometheus, and told the status nothing.

**Fix.** From a failed write until the record of that loss is on the disk, the copy waits for it, so the line is `degraded`. It tries every second.
At first a disk that only *hung* still left it `healthy`, since nothing failed. A write that has taken 5 s now counts too.

**Test.** `a_line_is_degraded_while_a_copy_cannot_record_changes` and `a_record_whose_disk_hangs_counts_as_failing`.

**Cost.** None. The disk is not tried while there is nothing to record.
