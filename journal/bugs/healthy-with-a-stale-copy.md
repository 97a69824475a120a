# A line was `healthy` though a copy lacked saved writes

**Showed.** Long datagrams did not reach one standby. It lacked a recipe for 15 s and read `stale`, while the line was `healthy`.

**Cause.** A copy reported only that it heard no majority, and not that it had fallen behind one.

**Fix.** It reports a wait whenever its written points read `stale`.

**Test.** `a_serving_copy_that_lacks_saved_writes_says_so`.

**Cost.** None.
