# An old Modbus reading is used as good

**Showed.** A loop moved its valve on a reading that was 810 ms old.

**Cause.** The limit of 500 ms was spent twice: before the scan, and again after it.

**Fix.** A scan carries the age of its oldest good reading that control uses. The holder adds it to a remote value's age, and the gateway to a
command's. Each request's readings have their own time, and are bad after four fifths of the limit.

**Test.** `a_slow_devices_reading_is_no_younger_behind_another_gateway`, `no_command_is_obeyed_whose_readings_and_journey_together_are_too_old`,
`a_scan_says_how_old_the_readings_are_that_control_uses`.

**Cost.** Protocol 7. A device must give each reading every 400 ms, not 500. A slow device behind a slow network now gets its gateway's commands
rejected, unless the limit is raised.
