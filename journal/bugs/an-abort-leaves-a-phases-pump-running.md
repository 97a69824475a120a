# An abort leaves a phase's pump running

**Found by** an outside test, on real processes.

**How it showed.** A phase started its pump in one stage, and was aborted before the stage that stops it. 435 kg went in, of 300.

**Cause.** A phase remembered only what its last scan had assigned.

**Fix.** An order stands until the phase's state changes, and the sweep then stops the pump. A resume gives the order again. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** To stop the pump and no more: such a phase never assigns to it again, so after a resume a timed charge would end with nothing in.

**Test.** `whatever_is_on_has_a_living_owner_and_each_complete_step_has_fed_what_it_says`.

**Cost.** None.
