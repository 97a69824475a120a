# A survivor's write outlasts its failed sync

**Found by** a reading of the code. An independent reading agreed that it is a limit.

**How it shows.** A survivor's disk takes a write's frame and hangs in that sync. The client gets 503, "may or may not take effect", and reads show the old value. After a reboot the write is saved.

**Cause.** That disk looks just like one whose sync ended, and whose client was told 202. [A trial sync and a receipt](a-survivors-failed-write-comes-back.md) cover the other cases.

**Two histories look alike.** In one, the sync returns, the client gets 202, and the plant loses power. In the other, the frame reaches the platter, the sync hangs, the client gets 503, and the plant loses power. Every disk is the same in both, and the first write must be kept.

| Design | Why it was not built |
|---|---|
| A second sync that confirms the first | The doubt moves to that one |
| A note on the gateways' disks before the 202 | The doubt moves to that note |
| Such a note before the 503 | It would help only while a gateway's disk answers. And a survivor that dies just before it leaves the same write to come back, with a client that got no answer |
| Let a write count once the disk was given it, though its client gets 503 | Nothing would lie in wait. But a hung disk seldom has the frame, so a valve would move now, and move back after the reboot |

The answer's words are true, and a majority has [the same limit](what-no-design-can-save.md).

**Test.** `a_survivors_write_comes_back_if_the_disk_hangs_in_its_own_sync`.
