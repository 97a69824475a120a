# A running line was called removed

**Found by** an outside test.

**How it showed.** From a directory whose token had been replaced, `baton line remove` said "Removed", while the line drove on.

**Cause.** Any error, even a 401, counted as a stopped copy.

**Fix.** It shares the test of `apply --stopped`: a copy runs if its disk is locked or its port accepts.

**Test.** `a_line_that_refuses_our_token_is_not_taken_for_a_stopped_one`.

**Cost.** None.
