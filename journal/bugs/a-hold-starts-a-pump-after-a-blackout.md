# A hold starts a pump after a blackout

**Found by** an outside test.

**How it showed.** A hold's flush pump started a second after the power came back, with nobody there.

**Cause.** Starts were withheld only in the first scan after a loss of memory.

**Fix.** They are withheld until an operator resumes, stops or aborts the batch.

**Test.** `no_scan_of_a_hold_starts_a_pump_after_a_blackout_until_the_batch_is_resumed`, in `crates/control/tests/line/owners/stops.rs`.

**Cost.** A hold that waits for the work of its pump stays `holding` until an operator runs that.
