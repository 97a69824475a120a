# `baton records` did not say that a write had no majority

**Found by** an outside test. The JSON said so, and the table did not.

**Cause.** The table showed a record's text only if it had no points, and a survivor's now has both.

**Fix.** It shows both.

**Test.** `a_survivors_write_says_that_it_had_no_majority`.

**Cost.** One more row for each such write.
