# A survivor's write outlasts its failed sync

**Found by** a reading of the code. It is still open.

**How it shows.** A survivor's disk takes a write's frame and hangs in that sync. The client gets 503, "may or may not take effect", and reads show the old value. After a reboot the write is saved.

**Cause.** That disk looks just like one whose sync ended, and whose client was told 202. [A trial sync and a receipt](a-survivors-failed-write-comes-back.md) cover the other cases.

**Why it is open.** A second sync that confirms the first only moves the doubt to the second. A note at the gateways could settle it, and was not built.

**Test.** `a_survivors_write_does_not_come_back_if_the_disk_hangs_in_its_own_sync`.
