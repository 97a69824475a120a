# One coarse output keeps a stop from its device

**Showed.** A coil was commanded to 30%. From a second later no output of that device was written: a saved stop and an interlock never reached a pump, and the line was `healthy`.

**Cause.** An output counted as running by the value that was commanded, and as stopped by the value that was read. One that rounds to off was both. So every command found a trip, and ended before its first write. It came with [switching on only once](a-write-undoes-a-watchdog.md), and was in no release.

**Fix.** Both go by the value as the device has it. And whatever the cause, a device whose commands have ended in several read-backs in a row, over more than a second, now misses its commands: its line is `degraded`, and it goes to its safe state. A write that fails starts that count afresh: it puts only its own actuators out of reach.

**Test.** `an_output_that_is_rounded_to_off_keeps_no_stop_from_its_device`, `a_device_whose_every_command_ends_in_a_read_back_is_faulty_and_goes_to_its_safe_state`, `outputs_whose_writes_fail_do_not_take_the_rest_of_their_device_out_of_reach`.

**Cost.** None.
