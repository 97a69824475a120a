# An output that leaves the map stays on

**Showed.** An open valve's coil was changed from 3 to 4, and its gateway restarted. After a saved stop coil 3 was still on, and the line was `healthy`.

**Cause.** A gateway knew only its present map, and its heartbeat kept the watchdog quiet.

**Fix.** It notes each output's address and safe words in its data directory. At a start, those that the map no longer writes are given these once, and are then forgotten, since the address may be put to another use.
Until the device takes that it is faulty. A device that has passed to another gateway is not written.

**Not chosen.** Refusing the edit: a gateway that will not start is worse, and the address has to be mended somehow. Writing safe values when a gateway stops: every restart would then stop the process, and a crash would still skip it.

**What remains.** A gateway that loses its data directory along with the edit knows no old map. One that cannot see another line's file can write a safe value once to a device that has passed to that line.

**Test.** `an_address_that_leaves_the_map_is_given_its_safe_value_once`.
