# A dose counts on behind an interlock

**Found by** an outside test, on real processes.

**How it showed.** An interlock shut the loop of a dose that also had a block valve. The batch was complete with 21 kg of 100.

**Cause.** An interlock stopped the clock only if the loop was the phase's one output, and never held the batch.

**Fix.** A loop on which a timed phase counts is judged by its actual mode, in every step. If it has not controlled for 2 s, the batch holds. Meanwhile the clock stands if the loop is shut or interlocked. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** To stop the clock and no more: it creeps by 1 ms a scan, and the batch waits in silence.

**Test.** `a_timed_dose_holds_if_its_loop_does_not_control`.

**Cost.** A word for each phase. An interlock of over 2 s now needs a resume.
