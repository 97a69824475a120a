# A line was `healthy` though its disks were full

**Showed.** Every write got 503, and `baton status` said `healthy`.

**Cause.** The copies said that their disks took no writes, and health ignored it.

**Fix.** [Health heeds every wait](healthy-with-a-copy-cut-off.md).

**Test.** `a_line_is_healthy_only_if_no_copy_finds_anything_amiss`.

**Cost.** None.
