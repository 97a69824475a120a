# Running motors trip when every other one runs

**Showed.** With 64 motors on one slow device and every other one running, the device's sensors went bad, and interlocks stopped all 32. There was no fault.

**Cause.** A running motor is not written again, which split one request into 32, and all of them went before the next poll. It came with [switching on only once](a-write-undoes-a-watchdog.md), and was in no release.

**Fix.** Requests that would only repeat what has just been read take turns, one to a command. A loop's valve that is wide open is written with its neighbours. A command that still outlasts a cycle reads the oldest sensors between its writes.

**Test.** `idle_motors_between_running_ones_take_one_write_a_command_and_each_has_its_turn`, `a_valve_that_is_wide_open_does_not_split_its_neighbours_write`, `a_command_that_outlasts_a_cycle_lets_the_sensors_be_read_between_its_writes`.

**Cost.** A device that begins to refuse an idle output is found out only at that output's turn. A long command can take twice as long. Motors that lie between changing valves still cost a request each.
