# A blackout forgets an unrecorded stop

**Found by** reading the code.

**How it showed.** A stop was saved just before a blackout. An abort then started that motor.

**Cause.** A recall had only the batch's record, which lacks a stop if it is full, or if control never had that.

**Fix.** It also looks at the last write of each `.CMD` in the log. A client's stop since the last start or resume counts, unless the record's last word on that motor is a stop while it was idle. That line names the write's entry in the log. At first it did not, and a second, unrecorded stop was taken for it. That is still so after an idle stop that was unsaved when control took it.

**Test.** `a_blackout_forgets_no_saved_stop_that_the_record_lacks` and the one after it, in `crates/control/tests/line/owners/stops.rs`.

**Cost.** An unrecorded stop of an idle motor counts after a blackout, and so does one from an earlier step.
