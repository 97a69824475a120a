# An abort passed over a tank that a phase needed

**Found by** an outside test.

**Showed.** With `needs` and no `uses`, the tank's cooling never ran, an abort did not call its inhibitor, and its alarm was not recorded.

**Cause.** Taking a vessel went by `needs`, and all else by `uses`.

**Fix.** A unit with recipes uses whatever its phases need. A refusal would have done too, and cost an edit.

**Test.** `a_unit_that_a_phase_needs_is_all_the_batchs_without_uses`.

**Cost.** Such a tank's `owns` and `on` phases now work, as `baton check` always said.
