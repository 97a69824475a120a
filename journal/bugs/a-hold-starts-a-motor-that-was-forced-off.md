# A hold starts a motor that was forced off

**Found by** an outside test's reading of the code.

**How it showed.** A pump was forced off. After the force had ended, a hold started it.

**Cause.** The force stops the motor by control's own reply, and only a client's write counted as an operator's stop.

**Fix.** The force counts too, and the record says so for a recall.

**Test.** `no_hold_or_abort_starts_a_pump_that_was_forced_off`, in `crates/control/tests/line/owners/stops.rs`.

**Cost.** None.
