# No rotation worked after a machine had been replaced

**Found by.** An outside test of the runbooks on several machines.

**Showed.** `rotate --after-theft` failed at once, and tried to send a share to the stolen machine.

**Cause.** Its share stayed in `hosts`, all of which the guide's command copies.

**Fix.** A share with no process is moved to `removed` before anything is distributed.

**Test.** `a_machine_that_dies_in_a_rotation_is_replaced_and_the_plant_is_then_rotated_and_watched`.

**Cost.** None.
