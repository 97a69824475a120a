# A migration of a running line loses writes

**Found by** an outside test.

**How it showed.** With `--disks`, a line that was stopped only after its disks had been gathered lost its later writes and a lock-out.

**Cause.** A running node was known only by the lock on its directory, which a gathered copy of that lacks.

**Fix.** The command also calls each copy, and refuses if one takes the connection, whatever it answers. A line that has already gone on under the new release is exempt, since nothing is merged then. It cannot see a line that was stopped between the gathering and the migration.

**Test.** `disks_are_gathered_from_their_hosts_and_migrated_and_copied_back`.

**Cost.** None.
