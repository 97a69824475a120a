# A removed pair leaves its pump on

**Found by** an outside test.

**How it showed.** A pair was removed with its rack. The pump ran until the watchdog tripped, and `apply` blamed the rack, each time that it was run.

**Cause.** A pair writes safe values only under a command's permit. With no devices left in its map, its permits went to the simulator alone.

**Fix.** [Every order goes to both kinds of device](a-new-pairs-first-rack-is-never-driven.md). Two more things had the same mistake. A turn now waits for such a write to end. And a permit allows for the timeout of a device that is still owed its safe values.

**Test.** `a_pair_that_is_removed_first_shuts_its_valve`.

**Cost.** While safe values are owed, permits stay as long as they were with that device in the map.
