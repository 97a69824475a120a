# A switch shows an old reading as new

**Found by** an outside test, with no fault.

**How it showed.** After a switch, copies gave the new writer's readings from its last turn as `good`, with a small `age_ms`. A dead meter came back to life for 6 s.

**Cause.** A called spare reads what control uses first. To keep displays from flickering, its scans said nothing of a displayed sensor that it had yet to read. The publisher then sent whatever it had last been told.

**Fix.** The exception is deleted. A sensor that has not been read is `bad`, whoever uses it.

**Test.** `readings.rs`, `a_displayed_sensor_that_a_new_writer_has_yet_to_read_is_bad`.

**Cost.** On a slow device, displayed sensors are `bad` after a switch until their first poll.
