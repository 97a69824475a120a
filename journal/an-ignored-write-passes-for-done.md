# A write that the device acknowledges and ignores passes for done

**Showed.** A device's own interlock kept a coil as it was, and every read said so. A dose that never opened was `done`, and so was one that never closed. A pump that ran on was shown as stopped, on a `healthy` line.

**Cause.** An acknowledgement was taken for the move. Only a start that had not shown within a second was doubted.

**Fix.** A switch's stop is told only once it has been read. If it has not shown after a second, the actuator is out of reach and its device is faulty. A dose that was only ever read as shut, or whose value rounds to shut, is not known to have lasted, and is `cut`.
At first shut meant the safe value. So a dose with another `rest` was not checked, and a short one *to* the safe value was `cut` though it had run. It now means `rest`.
And an output at 0.3% that its device took for off was thought to run on.

**Test.** `a_stop_that_the_device_acknowledges_and_ignores_is_not_told_and_becomes_a_fault`, `a_dose_that_was_never_open_is_not_known_to_have_lasted`,
`a_dose_whose_rest_is_not_its_safe_value_is_judged_by_its_rest`, `a_faint_output_that_its_device_takes_for_off_is_not_thought_to_run_on`.

**Cost.** One read after each stop. On a device that is slow to show a write, `done` comes that much later, and a dose that is shorter than that delay is `cut`. A dose of 200 ms or less that never opened is within the tolerance, and is still `done`.
A device that will not go as low as a switch's off, or a dose's `rest`, is faulty whenever it is asked to.

**Still open** as `a-dose-held-back-is-done`. A hold of under a second passes for a write that is slow to show. `a_dose_that_its_device_holds_back_is_not_counted_from_before_it_was_read_as_shut` is expected to fail.
To date each move by the readings would cut sound doses on such devices, and has not been tried.
