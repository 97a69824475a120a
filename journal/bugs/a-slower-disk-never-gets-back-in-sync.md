# A slower disk never got back in sync

**Found by** an outside test. A copy with 30 ms syncs stayed out of sync under 45 writes a second, so the next death stopped all writes.

**Cause.** It had to have synced all that it had been told of, and each commit moved that on.

**Fix.** It is enough that it syncs what was committed at some moment within the time that a write may take. The rule only decides when to propose the change, so safety does not rest on it.

**Test.** `a_copy_with_a_slower_disk_gets_back_in_sync_under_steady_writes`.
