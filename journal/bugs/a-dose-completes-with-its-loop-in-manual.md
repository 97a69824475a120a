# A dose completes with its loop in manual

**Found by** an outside test, on real processes.

**How it showed.** An operator shut a loop by hand, and resumed the batch so. It was complete with 21 kg of 100.

**Cause.** Only the change to manual was noticed.

**Fix.** A loop on which a timed phase counts is judged by its actual mode, in every step. If it has not controlled for 2 s, the batch holds. Meanwhile the clock stands if the loop is shut or interlocked. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_timed_dose_holds_if_its_loop_does_not_control`.

**Cost.** A timed phase that only prepares the setpoint of a loop in manual must read its `.ACTUAL`.
