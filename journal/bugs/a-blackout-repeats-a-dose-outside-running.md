# A blackout repeated a dose outside `Running`

**Found by** an outside test.

**It showed** as 52 s for a dose of 30 s that ran in a hold or a stop.

**Cause.** Only `Running` made reports, and the work's clock stands still in a hold.

**Fix.** A stop and an abort report too. A hold does so when one of the work's timers is 10 s ahead of the record.

**Test.** `after_a_blackout_a_dose_goes_on_whenever_its_timer_next_runs`, in `crates/control/tests/line/owners`.

**Cost.** Such doses add to the record as others do.
