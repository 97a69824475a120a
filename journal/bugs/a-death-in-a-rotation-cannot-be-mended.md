# A machine that died in a rotation could not be replaced

**Found by.** An outside test of the runbooks on several machines.

**Showed.** `replace` asked for the rotation to be finished, and `rotate` for the dead copy.

**Cause.** Each step of a rotation waited for every node.

**Fix.** An interrupted rotation is finished without the nodes that are silent, if their line has a majority. A new one still needs them all.

**Not taken.** Admitting a node in mid-rotation. Its key would have to be in two editions, in a revision that has room for one.

**Test.** `a_machine_that_dies_in_a_rotation_is_replaced_and_the_plant_is_then_rotated_and_watched`.

**Cost.** A node that was only cut off, together with its host, needs its share before it can return. Each remaining step waits up to 10 s for it.
