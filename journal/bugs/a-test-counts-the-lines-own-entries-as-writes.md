# A test counted the line's own entries as writes

**Found by** a full run of the tests. `the_writes_that_are_under_way_when_a_copy_is_stopped_are_on_record` sent 100 writes, and asked for 106 records of them.

**Cause.** It went by `baton_pending_writes`, which counts every uncommitted entry. A line that has just started adds its own, for takeovers and alarms.

**Fix.** The test stops the copy once 50 entries wait, where one was enough before. It then lets the disks go, and asks for as many records as writes were saved.

**Cost.** None. The product was right.
