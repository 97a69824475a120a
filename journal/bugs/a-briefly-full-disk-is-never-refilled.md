# A briefly full disk is never refilled

**Found by** an outside test.

**Showed.** Another file filled the disk for 3 s. The history dropped its past, and never fetched it back.

**Cause.** The mark of what was not wanted back fell only at a restart.

**Fix.** The mark is gone. What is wanted follows from what is held, and a shortage ends when the room has grown. See [the design](../decisions/history-that-lasts.md).

**Test.** `what_a_full_disk_has_dropped_is_fetched_once_there_is_room`.

**Cost.** Under a quota, one period is fetched in vain each minute.
