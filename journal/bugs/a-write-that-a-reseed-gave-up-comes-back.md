# A write that a reseed gave up comes back

**Showed.** A reseed from C gave up a write that only A still had. The line ran without it for ten minutes. A returned, and the valve jumped to it.

**Cause.** A reseed left no record. A's disk looked sound, and its higher versions won at the next pull.

**Fix.** Each disk, and each message between copies, says which reseed its copy has heard of and which it knows to be done. One is done only when a majority's disks have heard of it.
A copy that first hears of a reseed when it is done drops its values, tells its control, and catches up, whether it was down, cut off or restored from a backup. Until then it is ignored.
A writer counts its own disk toward a majority only once that has heard of the latest reseed. At first it did not, and a power cut just then would have made it drop a write that it had called saved.

**Tried.** On paper, one number that the reseeding copy raises alone. The `reseed` model shows how that loses a saved write: the others go on without hearing of it, save the write, and drop it when that copy returns.

**Test.** `a_write_that_a_reseed_gave_up_does_not_come_back_with_a_copy_that_was_down`, `a_given_up_write_does_not_come_back_with_a_copy_that_was_only_cut_off_and_then_drives` and `a_given_up_write_does_not_come_back_with_a_backup_from_before_the_reseed`. For the writer, `our_own_disk_counts_only_once_it_has_heard_of_the_latest_reseed`.

**Cost.** A reseed waits for one more sync at a majority. Messages between the copies of a line that has been reseeded are three bytes longer. The protocol and the point log's label change.
A copy that returns in the middle of a reseed, to one that has yet to hear that it is done, takes part in it, and its writes are kept.
