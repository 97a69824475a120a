# Many units with phases stopped the line

**Found by** an outside test.

**Showed.** With 120 idle units of 30 valves each, a step took over a second, and holders changed until a rollback.

**Cause.** After each unit, every unit was asked about every owned actuator. Each also watched every motor behind its gateway.

**Fix.** The section has an index: an actuator asks only the batches that can own it, and only after those have run. A batch watches its own motors.

**Test.** `a_batch_decides_only_about_its_own_equipment_however_many_units_there_are`.

**Cost.** None.

| Idle units, of three valves each | 12 | 120 | 480 | 1,200 |
|---|--:|--:|--:|--:|
| A cycle in the tests' rig, best of 30, in ms | 0.06 | 0.6 | 5 | 15 |
| To lay the section out, in s | 0.003 | 0.06 | 0.4 | 2.8 |

That was one run of the dev profile, on a busy machine. To lay out is still quadratic, and so is a cycle in the number of *shared* units, which was not measured. `baton check` has no bound on either.
