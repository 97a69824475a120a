# A pump restarts after a trip that the gateway's clock did not show

**Showed.** A rack's watchdog stopped a pump although the gateway had measured no pause in its heartbeat, and the next command started the pump again.
So it is with a very quick watchdog, or a gateway that is frozen together with its clock.

**Cause.** Only the clock, or a failed request, made the gateway [doubt its device](pump-restarts-after-a-stall.md).

**Fix.** Each command begins with a read of the first block of outputs in which one is running. If an output that has been seen running now reads as safe,
everything is read back. An output that has never been seen running proves nothing, since some devices are slow to show a write.

**Test.** `a_pump_that_its_watchdog_stopped_with_no_pause_on_the_gateways_clock_stays_off`, `an_output_that_reads_as_safe_stops_a_command_only_if_it_has_been_seen_running`.

**Cost.** One more request for each command while any output is running, so writes, and the opening of a dose, come one round trip later.

**See also.** [A trip between that read and the write](a-write-undoes-a-watchdog.md).
