# A survivor left no stop on record

**Found by** an outside test of [an earlier fix](a-blackout-leaves-no-stop-on-record.md), which missed it.

**It showed** when a token ended an outage, and the majority came back over a minute later. `SYS-STOPPED` was neither listed nor recorded.

**Cause.** Only the log's leader asked for outages, and those reach back 60 s.

**Fix.** A copy that drives without a leader asks too. It keeps the outage on its disk with its other system alarms, under the times at which it began and ended.

**Test.** `an_outage_that_a_token_ends_is_recorded_once_however_long_the_majority_stays_away`.

**Cost.** None.
