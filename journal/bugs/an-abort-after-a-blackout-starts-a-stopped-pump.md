# An abort after a blackout started a stopped pump

**Found by** an outside test.

**It showed** as a pump that an operator had stopped, and that an abort ran after a blackout.

**Cause.** The record had the stop, but a recall did not read it.

**Fix.** It does. The record now tells a stop of an idle motor apart, since [that does not count](an-idle-stop-disarms-an-aborts-quench.md). A full record has no orders by hand, so there a stop is still forgotten.

**Test.** `a_blackout_forgets_no_operators_stop`, in `crates/control/tests/line/owners`.

**Cost.** None.
