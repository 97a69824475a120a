# A write that failed at a survivor takes effect when its disk recovers

**Showed.** A survivor's disk was full, and a write got a 503. Ten minutes later the disk had room, and the valve moved.

**Cause.** The survivor kept the batch after its ticket had expired, and gave it to control whenever the disk took it.

**Fix.** It drops the batch when it tells the client, and rewrites its log, so that a sync which had only stalled does not bring it back at a restart.

**Test.** `a_write_that_failed_at_a_survivor_stays_failed_when_its_disk_works_again`.

**Cost.** None. If the power fails after the stalled sync and before the rewrite, the disk has the write and cannot know that it failed.
