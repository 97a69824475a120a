# A dose runs on while one input request goes unanswered

**Showed.** A dose of 2 s still ran after 15 s. The gateway's reads kept feeding the watchdog.

**Cause.** Nothing was written until a read-back and a whole poll had succeeded.

**Fix.** Retreats are written straight after the read-back, and without one if that fails. While one is undelivered, nothing else is sent. A starting
gateway orders its doses' ends unasked. A device that answers but cannot be controlled gets its safe values after `hold_ms`.

**Test.** `a_dose_and_a_pump_are_stopped_though_one_read_is_never_answered`, `a_starting_gateway_ends_a_dose_at_a_device_that_cannot_be_read_back`.

**Cost.** A device that will not take a safe value has bad sensors until it does, and its watchdog stops its other outputs.
