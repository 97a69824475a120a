# `apply --stopped` took a running line for stopped

**Found by.** An outside test of the operator's commands.

**Showed.** With an expired token it succeeded, and the line went dark at its gateway's next start.

**Cause.** Any error of a request counted as a stopped copy.

**Fix.** A node runs if its port accepts a connection, or its disk here is locked.

**Test.** `a_copy_that_refuses_our_token_is_not_taken_for_stopped`.

**Cost.** None.
