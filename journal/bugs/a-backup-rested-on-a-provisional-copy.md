# A backup of a provisional line lacked a saved write

**Showed.** With `restart = "provisional"` and an old image among the disks of a bare majority, `baton backup` succeeded without a saved write, and replaced the last good file. It only gave a warning.

**Cause.** Any majority could confirm a backup's read, even one that had guessed that its disks were current. A serving copy gave no warning at all, though the copy that confirmed its read was provisional.

**Fix.** A backup fails at a provisional copy. A serving copy refuses to confirm a read if its majority needs a provisional one. `get` and `restore` then turn to the provisional copy, and warn.

**Test.** `no_backup_rests_on_a_provisional_copys_disk`.

**Cost.** Such a line gives no backup until the absent copies are back or replaced, even if its disks are sound. A `strict` line gives none then either.
