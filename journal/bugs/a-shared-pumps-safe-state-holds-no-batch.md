# A shared pump's safe state holds no batch

**Found by** an outside test, on real processes.

**How it showed.** A phase ran another unit's pump. The safe state stopped it after 4 s of 12, and the batch was complete.

**Cause.** A batch watched only its unit's actuators, and those that its phases assign to directly.

**Fix.** It watches all that they move. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `whatever_is_on_has_a_living_owner_and_each_complete_step_has_fed_what_it_says`, whose pump is another unit's.

**Cost.** None.
