# A line that is made again is refused by its rack

**Found by** an outside test.

**How it showed.** After a start from a backup, a rack with `turn` took no command.

**Cause.** The new plant's epochs begin below the highest that the rack has seen.

**Fix.** None yet, and none was tried.

**Test.** `a_remade_line_is_refused_by_its_rack`, which is expected to fail.

**Cost.** None.
