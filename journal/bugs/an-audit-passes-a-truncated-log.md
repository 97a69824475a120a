# The audit passes a truncated log

**Found by** an outside test.

**How it showed.** A running gateway's newest file was truncated in place. Its `start` and 2 s of commands were gone, and the audit was clean.

**Cause.** A file with no `start` was taken to go on from the one before, though a gateway begins every file with one.

**Fix.** It is still judged as that gateway's, but it fails the audit.

**Test.** `a_file_that_was_emptied_or_has_lost_its_beginning_fails_the_audit`.

**Cost.** None.
