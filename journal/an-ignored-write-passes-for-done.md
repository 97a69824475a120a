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

## A hold of under a second

**Showed.** A device that held the opening of a dose of 1.2 s back for 0.6 s gave half the amount, and one that held its end gave half as much again. Both were `done`.

**Cause.** Both moves were dated by their acknowledgements, whatever the readings said.

**Fix.** The valve is read after each of the two writes, then every 50 ms for 200 ms, and then in each cycle. A move that a reading has lacked is known only from the first that shows it. That changes the verdict and nothing else:
the dose is still ended by the time of its write. A dose that is found back at a `rest` which is not its safe value is now `cut` too, and not opened again.

**Test.** `a_dose_that_its_device_holds_back_is_not_counted_from_before_it_was_read_as_shut`, `both_moves_of_a_dose_are_read_and_are_known_only_once_they_have_shown`,
`a_dose_that_its_device_puts_back_to_a_rest_that_is_not_safe_is_not_opened_again`.

**Cost.** One read after each opening, and up to four more for each move that is slow to show. A device that only *shows* its writes late gives the same readings as one that holds the valve shut.
Its doses give the right amount, but are `cut` if that delay and three requests can pass 200 ms. A delay of 80 ms was `done` with requests of 20 ms, and `cut` with 60 ms.

**Tried.** To forgive any reading of the first 100 ms cut fewer sound doses. But on a device that takes 60 ms for a request, it called a dose `done` that was 260 ms too long.
