# A survivor filled up with replaced values

**Found by** an outside test. After 100 overlapping batches over 1,099 points, a setpoint got 429.

**Cause.** A batch was dropped only if one later batch covered all of it.

**Fix.** A survivor that is full drops each replaced value. It does not do so sooner, because what is left of a batch is whole only together with the later ones. Those then go in one entry, of up to 512 kB.

**Test.** `values_that_a_survivor_has_replaced_take_none_of_its_room`.

**Cost.** If more than that is left, or over 64 kB after a restart, such a batch can show in part between two entries. Under protocol 14 nothing is dropped.
