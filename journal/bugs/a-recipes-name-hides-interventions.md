# A recipe's name hides interventions

**Found by** an outside test of [an earlier fix](a-renamed-unit-hides-its-batch-records.md).

**How it showed.** A recipe had the name of a loop of its unit. Writes to that loop were missing from the batch's record.

**Cause.** The filter for a batch's own orders dropped every tag that began with its recipe's name.

**Fix.** It drops only the unit's orders, the recipe's `.START`, and the parameters that the record names. A write to another recipe's parameter still shows: it is a write on the unit, and no line of this batch tells of it.

**Test.** `a_record_has_the_writes_to_a_motor_that_has_its_recipes_name`.

**Cost.** None.
