# A batch completes without its pump's device

**Found by** an outside test, on real processes.

**How it showed.** A metering pump's rack fell silent. The pump ran for 4 s of 10, and the batch was complete, with 10 in its record.

**Cause.** A `.CMD` always counted as good.

**Fix.** A phase lacks a motor or a loop that it relies on while that is out of reach. It also reports its outputs when that holds it. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** To call every such `.CMD` bad: a spare pump that is switched off for repair would stop a phase, and a lost pump would keep a hold from cooling.

**Test.** `a_phase_that_cannot_tell_how_long_it_has_fed_holds_its_batch`.

**Cost.** None.
