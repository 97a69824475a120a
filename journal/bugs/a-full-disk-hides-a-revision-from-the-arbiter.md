# A full disk hid a revision from the arbiter

**Found by** an outside test.

**How it showed.** An `apply` on a full disk lowered an interlock, and exited with 0. The arbiter then signed for a survivor that had missed it, and the pump ran past the new interlock.

**Cause.** [The same warning](a-full-disk-makes-a-stopped-apply-void.md): neither the line's directory nor the arbiter's records had the revision.

**Fix.** On a full disk nothing is sent. If the files fail later, the command exits with 1, and says that the arbiter may lack the revision until it is run again.

**Test.** `a_directory_that_lacks_a_revision_says_so_and_gives_its_number_to_no_other`.

**Cost.** As there.
