# An abort's dose is charged with the feed's time

**Found by** an outside test.

**It showed** after the safe state and an abort. The abort's 4 s of inhibitor lasted 1.1 s, and the feed's last 3 s were missing from the record. A hold's dose lost 3 s in the same way.

**Cause.** Time that the work had yet to count went to the next scan, whatever its state.

**Fix.** The state that did the work gets one last scan for that time, which moves nothing. The first scan of a hold has one cycle for its `CYCLE_TIME()`.

**Test.** `a_holds_dose_is_not_charged_with_the_time_before_the_safe_state` and `nor_is_an_aborts_and_the_feeds_record_has_that_time`, in `crates/control/tests/line/owners/timed.rs`.

**Cost.** One word for each phase.
