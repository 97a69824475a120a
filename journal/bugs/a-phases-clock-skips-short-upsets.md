# A phase's clock skips short upsets

**Found by** an outside test, on real processes.

**How it showed.** A flow meter dropped out three times for 1.4 s, while the pump ran on. 142 kg went in, and the record said 100.

**Cause.** A phase's clock moved only in scans that ran.

**Fix.** It counts whenever the outputs have acted. If a valve has shut while a pump runs on, the batch holds. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `whatever_is_on_has_a_living_owner_and_each_complete_step_has_fed_what_it_says`.

**Cost.** None.
