# A record omitted a dose into its second vessel

**Found by** an outside test.

**Showed.** 10 kg of biocide went into a tank that the batch had, and its record had no line of that.

**Cause.** The line's records were searched only for the tags of the batch's own unit.

**Fix.** They are searched for each stay in a unit, from the step that needed it to its release.

**Test.** `a_batch_stays_in_another_unit_from_the_step_that_needs_it_to_its_release`.

**Cost.** Two more searches for each stay.
