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
With 13 doses at once on a device that takes 40 ms, 68 of 936 were `cut`, against 64 before. But 33 of those never opened, against 18: each open dose splits the next one's write, and one of 300 ms is given up after 300 ms.
To let a waiting opening go ahead of the read did not help: 88 were `cut`, and 27 never opened.

**Tried.** To forgive any reading of the first 100 ms cut fewer sound doses. But on a device that takes 60 ms for a request, it called a dose `done` that was 260 ms too long.

## A dose that its device shuts or throttles is written again

**Showed.** A device put a dose back to its rest after 0.8 s of 3, or held it at 5% for 80%. The gateway opened it again, and the answer was `done`. It took a `rest` that is not the safe value, a dose of under 0.5%, or the throttling.
And a dose *to* the safe value was written in every cycle, so that a late write opened it twice.

**Cause.** A dose counted as running only while it was over 0.5% from its safe value. Found anywhere else, it was put right like a valve.

**Fix.** A dose is any value over 0.1% from `rest` ([and now a fainter one too](a-faint-dose-is-opened-again.md)). It is written once, and read at each command. Back at rest it has ended. Anywhere else it runs its time, since the device may only be slow, but that time does not count towards `done`.

**Test.** `a_dose_is_written_once_whatever_its_value_and_wherever_its_device_puts_it`, `a_dose_does_not_count_as_open_while_its_device_throttles_it`, `the_end_of_a_dose_of_less_than_a_devices_rounding_is_told_only_once_it_shows`.

**Cost.** A device that never reads back near a dose's value gives its doses, and they are `cut`, with a `ran_ms` of 0.

**Tried.** At first *near* was 0.5%. Then a device that keeps whole percents or six bits, or reads back 1% low, gave whole doses that were `cut` after 0 ms, which invites a second.
It is now 2%, or a tenth of the dose if that is less: `a_dose_that_reads_back_a_coarse_step_from_its_value_counts_as_open`.

## A valve that ignores its writes looks healthy

**Showed.** A device kept a loop's valve at 60%, while a tracking interlock had it shut. `.OUT` read 0, and the line was `healthy`.
The other way round, the second valve of a split range, which would not go below 3%, was put out of reach, and its loop stood still.

**Cause.** Only a switch's stop was checked. And of a split range only the first valve was known not to be a switch.

**Fix.** Any output that reads over 5% from where it is put, and does not move for 2 s, makes its device faulty. It stays in reach, so its loop goes on trying.
Blocks of outputs that no command reads are read in turn, one for every ten commands. Every leg of a loop counts as a valve.

**Test.** `a_valve_that_does_not_follow_its_writes_is_a_fault_and_stays_in_reach`, `no_leg_of_a_split_range_is_faulty_for_a_lower_limit_or_for_being_slow`.

**Cost.** That read. On a device so slow that it could let the sensors go bad, it is made only at every fiftieth command, so a valve in such a block can be stuck for minutes before that is shown.
A device that will not go within 5% of a value is faulty whenever it is asked to.

**`.OUT` stays `good`, on purpose.** It is what the loop asks for, and `good` says that this is current. Both are true of a stuck valve, and the line is `degraded` and names the device.
It has never been the valve's position: a register that reads back well says nothing of the stem either. To call it bad would hide from the operator what the loop is asking, and after 2 s would trip
whatever has an interlock on it, also where a sound device merely has a lower limit over 5%.

## Between two readings

A device that shuts a dose's valve after one reading, and opens it before the next, gives too little, and the dose is `done`. Once, at the usual cycle, that is within the 200 ms of `done`. Repeated, or with a long cycle, it is not.

No fix is possible. Such a device and a sound one send the same bytes at the same times, and Modbus keeps no history. More readings only shorten the spell that passes.
`a_dose_does_not_count_as_open_while_its_device_shuts_it_between_two_readings` tells both histories, and is expected to fail (`a-device-can-fool-its-readings`).
