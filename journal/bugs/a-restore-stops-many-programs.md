# A restore stops every program of a large line

**Found** by an outside test of [the fix before it](a-restore-starts-a-sequence-that-nobody-ordered.md). With 250 programs and syncs of 30 ms, all 250 ended stopped, and the restore said only that they "are restored".

**Cause.** Every program was made to wait before any was released, though no point differed. That took more than the two seconds for which a program waits.

**Fix.** Programs go in turns of four. Only those that use a point which the restore changes, or one another's variables, must wait together, and they are the first turn. Afterwards the restore reads the fault codes, and names each program that is stopped.

**Rejected.** Turns of 16 took half a second each way at 30 ms, since each program takes a sync of its own, which leaves too little for slower disks. Writing the points in turns too would split a restore that is one write today. A longer wait would hold a program's outputs for longer with nothing watching them.

**Test.** `only_programs_that_are_tied_to_a_change_or_to_each_other_wait_for_more_than_a_few`. The tests of a restore had one program.

**Cost.** That restore of 250 programs took 42 s on a busy machine, for 17 s in turns of 16.

**What is left.** On slow disks, programs that all use changed points still outlast their wait. With 250 that read one changed point, and syncs of 30 ms, all stopped. At that rate about 60 would fit. They go to rest, and the restore names them. One entry of the log for all their values would end that.
