# A line was `healthy` though its disks were full

**Showed.** Every write got 503, and `baton status` said `healthy`.

**Cause.** The copies said that their disks took no writes, and health ignored it.

**Fix.** [Health heeds every wait](healthy-with-a-copy-cut-off.md).

**Test.** `a_line_is_healthy_only_if_no_copy_finds_anything_amiss`. The first reproduction copied every copy's files to a small disk at once, and such a line now [waits for a reseed](a-copys-backup-passes-for-its-disk.md).
With the copies moved one at a time, and the disks then filled, writes got 503 and the line was `degraded`.

**Cost.** None.
