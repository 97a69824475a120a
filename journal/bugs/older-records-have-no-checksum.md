# The records of 0.2.0 have no checksum

**Found by** reading the code.

**It showed** as a damaged digit that passes for a record, and is passed on.

**Cause.** Only new lines got a checksum.

**Fix.** A copy that finds lines without one rewrites that file once, as it starts. Release 0.2.0 still reads it. Damage from before then cannot be seen.

**Test.** `a_line_with_no_checksum_gets_one_so_that_later_damage_shows`.

**Cost.** One more reading of the files at each start.
