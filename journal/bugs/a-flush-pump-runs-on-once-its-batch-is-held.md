# A flush pump runs on once its batch is held

**Found by** an outside test, on real processes.

**How it showed.** A phase ran its pump in `Holding`, and assigned nothing in `Held`. 478 kg went in, of 300.

**Cause.** Nothing was released in `Held`.

**Fix.** What a state has set going goes to rest when it ends, unless the next assigns to it. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `whatever_is_on_has_a_living_owner_and_each_complete_step_has_fed_what_it_says`.

**Cost.** A phase that started a motor in `Holding` and relied on it running must assign to it in `Held` too.
