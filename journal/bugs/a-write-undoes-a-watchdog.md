# A write starts again what a watchdog has just stopped

**Showed.** A rack's watchdog tripped between the gateway's look at the outputs and its write, and the write started the pump again. Nobody saw the trip.

**Cause.** Every command wrote every output, also those that it did not change.

**Fix.** An output that is already on (a motor, a dose, anything at the unsafe end of its span) is read and not written. So a trip stays, and the next command finds it.
One that has not shown its write within a second counts as stopped too.

**Tried.** The same for every steady output. `a_device_that_refuses_writes_degrades_its_line_until_it_takes_them` and five other tests then waited in vain for a write: a steady loop would no longer show that its device takes them.
And a loop's output seldom stands still, so it would have closed little.

**Test.** `a_pump_that_its_watchdog_stopped_just_ahead_of_a_write_stays_off`, whose trip now comes ahead of any write of outputs, since none names the pump any more;
`an_output_that_is_on_is_written_again_only_if_it_is_found_elsewhere`.

**Cost.** A running motor splits a write in two, and each block with one is read for each command.

**Two bugs that this brought,** found by reading. A device with no heartbeat and all its outputs on got no write at all, so a watchdog that only writes feed would have stopped sound motors. It now has one output written, a motor before a dose
(`a_device_with_no_heartbeat_is_written_to_though_all_its_outputs_are_on`). And an output that came on though its write was answered with an exception counted as out of reach for as long as it ran, since no later write
cleared that. It is now written until one is taken (`an_output_that_came_on_though_its_write_was_refused_is_written_until_that_is_taken`).

**And one that the first of those fixes brought.** The output that was written for the watchdog could be a dose that had just opened and now read as shut, which passes for a device that is slow to show a write. After a reset of the device
that opened it twice. Only one that has been seen running is written now (`a_dose_that_reads_as_shut_is_not_the_output_that_is_written_for_the_watchdog`). Such a device gets no write until it shows its last one.

**Later.** A file can state `watchdog_ms`, and `baton check` refuses one of two cycles and two timeouts or less. That leaves a freeze between the last look and the write, which is listed as a limit.
Its test now asserts the limit: the valve opens again, and the pump beside it stays off.

**What remains,** as `a-write-can-undo-a-watchdog`, for modulating outputs and that one. Take two runs in which a valve goes from 40% to 50%. In one the watchdog trips just ahead of the write.
Every answer that the gateway gets, before and after, is the same in both. A read-back after a slow write or a pause, which the gateway does make, shows 50% either way.
Modbus has no write that depends on what it replaces, but for the mask write (function 22), which sets its bits whatever was there, and so cannot open a valve further without opening a shut one. Function 23 reads only after it has written.
To look again only moves the instant, and to refuse is never to move a valve.
Only the device can close this, by latching its trip.
Nor do the valves go back. A motor on the same device stays off and trips, but a device counts as tripped only if *all* its outputs are found safe, and the write has seen to it that they are not.

**Tried, to shut them again.** Both were built and run on real processes, with two valves at 40% and 30%, and a trip just ahead of the write that moves the first to 50%.

- One steady valve is left unwritten, as a witness. It stayed shut, and the other stayed at 50%. So the device was left half tripped, with the choice of half made by register numbers. And loops in automatic have no steady valve.
- Beside that, any one output that is found stopped counts as a trip. Both valves ended shut. But a valve that was shut at the device, or a pump that was stopped there, with no trip at all, then shut the other valve too.
  The gateway gets the same answers in both cases. So one local stop would shut down a whole sound rack, to mend a race that takes a faulty watchdog or a freeze (`a_pump_that_is_stopped_at_its_device_does_not_shut_the_valve_beside_it`).

Neither was kept.

The same fix narrows `a-late-write-moves-machinery-again`: of all the writes during a dose or a motor's run, only the first now says "on" (`a_write_that_was_given_up_does_not_open_a_doses_valve_a_second_time`).
[That one is no longer repeated](a-late-write-opens-a-dose-twice.md) for a dose.
