# A write that the device acknowledges and ignores passes for done

**Showed.** A device's own interlock kept a coil as it was, and every read said so. A dose that never opened was `done`, and so was one that never closed. A pump that ran on was shown as stopped, on a `healthy` line.

**Cause.** An acknowledgement was taken for the move. Only a start that had not shown within a second was doubted.

**Fix.** A switch's stop is told only once it has been read. If it has not shown after a second, the actuator is out of reach and its device is faulty. A dose that was only ever read as shut, or whose value rounds to shut, is not known to have lasted, and is `cut`.

**Test.** `a_stop_that_the_device_acknowledges_and_ignores_is_not_told_and_becomes_a_fault`, `a_dose_that_was_never_open_is_not_known_to_have_lasted`.

**Cost.** One read after each stop. On a device that is slow to show a write, `done` comes that much later, and a dose that is shorter than that delay is `cut`. A dose of 200 ms or less that never opened is within the tolerance, and is still `done`.
