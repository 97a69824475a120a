# A lone writer's network may fail

**Found by** an outside test.

**Showed.** With the spare down, the status said that either network might fail. The writer's failed, and the rack's watchdog tripped.

**Cause.** Each partner reaches the devices on one network, and the status looked only at the nodes' addresses.

**Fix.** A writer with no spare is listed as depending on its network.

**Test.** `a_writer_with_no_spare_needs_its_own_network`.

**Cost.** None was found.
