# A stop waits behind a write that always fails, and no fault is shown

**Showed.** A device with no heartbeat never answered a write of two registers, and took one of the first alone. In a test of its link, a stop to a pump on another address never left, and the device had no fault.
It takes a round without a command after each failure. With real processes we only saw two failures come in a row, which ends it.

A test that draws racks and failing writes at random then found another way: a heartbeat that is lost in the middle of every command.

**Cause.** The writes between commands, for the watchdog or of a dose's end, wiped out the failures of the first address, and a block was judged by that alone. So it never counted as refused, and went first again.
And a command that a lost request broke off was not counted as missed, unless the next was void too.

**Fix.** Each address has its own count, a block is judged by its worst, and only a command's success wipes out a command's failure. So each failure moves its block back, and the second is a fault.
A command that is broken off counts as missed. That begins the count one read-back sooner, so the limit is one higher.

**Test.** `a_write_that_is_never_answered_is_not_made_good_by_those_between_commands`, `a_device_whose_every_command_is_broken_off_by_a_lost_heartbeat_is_faulty`,
and `whichever_writes_fail_a_stop_arrives_or_a_fault_is_shown`, which has also passed on 5,700 seeds.

The second of those failed by chance: its wait could run out while its own thread was held up. A round now counts for at most 100 ms of that wait.

**Cost.** An output that has refused a command is out of reach until it takes one, even if it has taken its safe value meanwhile.

## Sound pumps stop beside an output whose writes go unanswered

**Showed.** One output's writes were never answered, and the holder's lease ran out twice, for under `hold_ms`. The whole device then showed `misses_commands` for good, and its two sound pumps were stopped.

**Cause.** Only a command that was carried out to its end showed that commands come in time. None was, so the two ends of leases passed for one long spell of late commands.

**Fix.** A command that gets as far as a refused output has come in time, since those go last.

**Test.** `an_output_whose_writes_go_unanswered_does_not_join_two_ends_of_leases_into_a_fault`.

## Not a bug: a lossy device with many blocks shows `misses_commands`

With 16 blocks and 6% loss, two commands in three meet a lost request. The fault is shown only once several in a row have failed and none has been carried out for over a second, so a stop would have waited that long.
Such a line is not sound. The fault ends with the next command that gets through.

In two runs of five all its motors then stopped. In the two such runs that we traced, no command had got through for over 4 s: each takes 16 reads, and a lost one brings a read-back of 16 more.
So its outputs had been out of reach for `hold_ms` while its watchdog was fed, and the gateway wrote their safe values and said why, as [the guide](../../docs/modbus.md#watchdogs) has it.
The test of that is `a_device_whose_every_command_ends_in_a_read_back_is_faulty_and_goes_to_its_safe_state`. Outputs at neighbouring addresses take one request.
