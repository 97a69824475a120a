# A watchdog that writes feed starves between commands

**Showed.** On a device with no heartbeat and a watchdog of 1 s, commands paused for less than `hold_ms`. The watchdog stopped a pump, and ended a dose of 2.8 s after 1 s. The dose was `done`.

**Cause.** Only commands wrote to the outputs, or looked at them.

**Fix.** A round that has had no command makes the same reads. If the device has no heartbeat, it also writes one output that stands at its safe value.

**Test.** `a_dose_that_its_device_ends_while_no_commands_come_is_seen_to_end`, `while_no_commands_come_an_idle_output_is_written_for_a_watchdog_that_only_writes_feed`.

**Cost.** Those requests. With no output at its safe value nothing is written, since any other value takes a lease. Such a watchdog can then still trip, which is now seen and told.
Since it is fed for longer, it also comes later to the rescue: with no commands, and a device that refused the end of a dose, a watchdog of 2.5 s closed the valve after 5.5 s, where it had after 2.5.
