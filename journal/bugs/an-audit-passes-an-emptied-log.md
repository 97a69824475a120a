# The audit passes an emptied log

**Found by** an outside test.

**How it showed.** The middle one of three files was empty, and the audit was clean, though the next file says how long it was.

**Cause.** A life can end before its first record, so that length was ignored after an empty file.

**Fix.** It is compared with the empty file's own length.

**Test.** `a_file_that_was_emptied_or_has_lost_its_beginning_fails_the_audit`.

**Cost.** None.
