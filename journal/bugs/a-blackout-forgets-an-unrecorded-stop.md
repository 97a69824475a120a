# A blackout forgets an unrecorded stop

**Found by** reading the code.

**How it showed.** A stop was saved just before a blackout. An abort then started that motor.

**Cause.** A recall had only the batch's record, which lacks a stop if it is full, or if control never had that.

**Fix.** It also looks at the last write of each `.CMD` in the log. A client's stop since the last start or resume counts, unless the record's last word on that motor is a stop while it was idle. The record does not name that write, so a second, unrecorded stop after such a one is taken for it.

**Test.** `a_blackout_forgets_no_saved_stop_that_the_record_lacks`, in `crates/control/tests/line/owners/stops.rs`.

**Cost.** An unrecorded stop of an idle motor counts after a blackout, and so does one from an earlier step.
