# A dose completes with a dead meter

**Found by** an outside test, on real processes.

**How it showed.** The loop of a timed dose had no measurement. The batch was complete with 0 kg of 100.

**Cause.** Only the loop's target mode was looked at.

**Fix.** A loop on which a timed phase counts is judged by its actual mode, in every step. If it has not controlled for 2 s, the batch holds. Meanwhile the clock stands if the loop is shut or interlocked. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_timed_dose_holds_if_its_loop_does_not_control`.

**Cost.** A word for each phase.
