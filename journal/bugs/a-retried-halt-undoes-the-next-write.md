# A retried halt undoes the next write

**Found by** an outside test.

**How it showed.** One connection shut two valves, and then opened the first. Another client kept writing the second. Both writes were `Good`, and the first valve ended shut.

**Cause.** The log refused the first write for its rival. When it was tried again, the next had gone ahead, so it was saved as a late stop: last, and as a success.

**Fix.** A late stop is saved only for points that nothing later has written, in its stream or elsewhere. Such a write is never `Good`. The same now saves the other stops of a write that a rival has overtaken at one point.

**Test.** `a_late_stop_does_not_undo_the_write_that_has_passed_it`.

**Cost.** A stop that has lost its place gets `BadTimeout`, though it is saved.

**What failed.** Sending a refused write's successors back with it was worked out and dropped. They may be committed already, so each would have to name its predecessor on disk.
