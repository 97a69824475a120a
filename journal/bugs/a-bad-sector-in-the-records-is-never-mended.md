# A bad sector in the records was never mended

**Found by** an outside test. One sector of `records.log` gave EIO. The line stayed degraded, and that copy never fetched what it lacked.

**Cause.** The index stopped at the error, each time, and an archive that is failing asks for nothing.

**Fix.** A sector that cannot be read counts as zeros. Its lines are then damaged ones, which are fetched again. If it is the file's last, that no longer stops an append.

**Test.** `what_follows_a_bad_sector_is_read_in_its_place`.

**Cost.** None.
