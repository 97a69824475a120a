# A survivor with a slow disk took no write

**Found by** an outside test. With syncs of 950 ms, every write got 503, and a valve could not be shut.

**Cause.** [An earlier fix](a-survivors-failed-write-comes-back.md) tries the disk with one sync before the write's own. Two did not fit into a write's 1.75 s.

**Fix.** If the last save succeeded, took over a third of that time, and no other is in flight, it stands for the trial. Waiting for both syncs would have outlasted the clients.

**Test.** `a_survivor_whose_disk_has_time_for_only_one_sync_takes_a_write`.

**Cost.** The write that first meets the slow disk still fails. If such a disk breaks while it is idle, only the receipt keeps the next write from coming back.
