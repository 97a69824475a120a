# A stale copy called its records complete

**Found by** an outside test, which dropped one copy's outgoing datagrams.

**It showed** as 0 of 20 records after 10 s, with `incomplete: false`.

**Cause.** The copy still heard the others, so it was not cut off, and nothing asked whether it was up to date.

**Fix.** Its records are `incomplete` whenever its points are stale.

**Test.** `a_copy_that_hears_the_others_but_falls_behind_calls_its_records_incomplete`.
