# Commands are accepted but never reach the device

**Showed.** With `timeout_ms = 400` and a round trip of 450 ms, an interlocked pump ran on. About 75 commands were logged, and none written.

**Cause.** A command with less than a timeout of its lease left was dropped in silence, and the heartbeat went on.

**Fix.** The rule stays, since G2 needs it. When every command has been dropped for a timeout and two cycles, the device is faulty (`misses_commands`)
and its actuators are out of reach. After `hold_ms` more, the link writes its safe values, and its motors trip.

**Test.** `a_device_that_every_command_reaches_too_late_is_faulty_and_goes_to_its_safe_state`.

**Cost.** A new kind of fault in the status and on the wire (protocol 7).
