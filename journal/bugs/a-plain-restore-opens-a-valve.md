# A plain restore opens a valve

**Found by** an outside test.

**How it showed.** A valve followed a written point through a calculation. `restore` without `--with-modes` took it from shut to 95%.

**Cause.** The command knew only the points that an actuator or a program reads directly.

**Fix.** The model follows what each follower, motor, tracking loop, program and phase reads back through calculations and alarms, and the catalog gives the result as `moves` and `steers_program`.

**Test.** `a_plain_restore_brings_back_a_recipe_but_nothing_that_machinery_goes_by`.

**Cost.** The limit of an alarm that an interlock reads now comes back only with `--with-modes`.
