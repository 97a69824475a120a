# A motor with no safe value starts again by itself

**Showed.** With `safe = "hold"`, a pump that its device had stopped was on again within a cycle. A dose opened twice, and was `done`.

**Cause.** Only an output with a safe value could count as running, so these were written at every cycle, and never watched.

**Fix.** Every output has a place where it is off: its safe value, or else a dose's rest, or else 0. The safe value is now needed only to recognise a watchdog's trip.

**Test.** `a_motor_or_dose_with_no_safe_value_is_not_started_again_when_its_device_stops_it`.

**Cost.** A read at each command for such outputs. Such a motor now trips if its device stops it.
