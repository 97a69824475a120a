# Many units with phases stopped the line

**Found by** an outside test.

**Showed.** With 120 idle units of 30 valves each, a step took over a second, and holders changed until a rollback.

**Cause.** After each unit, every unit was asked about every owned actuator. Each also watched every motor behind its gateway.

**Fix.** The section has an index: an actuator asks only the batches that can own it, and only after those have run. A batch watches its own motors.

**Test.** `a_batch_decides_only_about_its_own_equipment_however_many_units_there_are`.

**Cost.** None.
