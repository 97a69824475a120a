# An overheated batch cannot be stopped

**Found by** an outside test.

**How it showed.** A phase had `Failed := TEMP > 90` in every state. Its stop quenched for 0.1 s of 3, and was held again.

**Cause.** The rule that `Failed` holds a stop. The cause of the hold defeated the stop that would cure it.

**Fix.** `Failed` holds only the work, as in 0.2.0. A stop that lacks an input still holds, since it cannot run.

**Test.** `a_stop_is_carried_out_though_its_phase_has_failed`, in `crates/control/tests/line/owners/stops.rs`.

**Cost.** None.
