# A line from a backup opens a limited feed

**Found by** an outside test of [an earlier fix](a-line-from-a-backup-opens-a-batchs-feed.md).

**It showed** as a feed at 49% with no batch. Its phase had fed by lifting a loop's limit, or by ending its tracking.

**Cause.** That fix halted only what a phase owns or gives a setpoint.

**Fix.** Any loop that goes by a point which those phases assign to starts in manual, and any such motor stopped.

**Test.** `a_line_from_a_backup_does_not_go_on_with_what_a_batch_had_set_going`.
