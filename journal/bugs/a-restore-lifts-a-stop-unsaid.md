# A restore lifts a stop, and does not say so

**Found** by an outside test of [the fix before it](a-restore-starts-a-sequence-that-nobody-ordered.md). A stop that was saved while `restore --with-modes --with-retained` ran was written back to 0, and the restore said "No point differs", in 8 of 20 tries.

**Cause.** A program may change a point between the restore's comparison and the moment at which it waits. So the restore wrote all of a program's points again, with no condition, and listed only those that had differed at first.

**Fix.** Once the programs wait, it reads those points again. It writes only what differs then, and lists all that it writes. A stop that comes before that reading is replaced and listed, as one before the restore is. One that comes after it stands.

**Test.** `a_restore_lists_a_programs_point_that_is_written_while_it_runs`. No test had written during a restore.

**Cost.** One more read while the programs wait, and usually one write fewer.
