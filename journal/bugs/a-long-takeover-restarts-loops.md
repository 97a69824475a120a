# A long takeover restarts loops

**Found by** an outside test.

**How it showed.** After a takeover of over 0.75 s, the loops of a `one_connection` device hold for two cycles and start again. That shifts a proportional valve if its input has moved.

**Cause.** The writer lets go of the connection by its own timer, and goes on scanning. The new holder's first step has those sensors as `bad`.

**Fix.** None is built. Keeping the connection would shut out the partner of a writer that is cut off. The holder should put off its first step until the device is read, as it does after a switch, and must then also call the writer back to the device with no command.

**Test.** `the_first_scan_after_a_long_takeover_has_the_sensors_of_a_device_with_one_connection` is expected to fail.

**Cost.** None.
