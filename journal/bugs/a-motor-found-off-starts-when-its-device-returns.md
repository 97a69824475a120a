# A motor that was found off starts again, if its device is lost just then

**Showed.** Seed 8804071, as it was drawn then. A watchdog stopped a motor while its gateway was starting, and the gateway restarted once more. It read the device, which was then
lost until after the first commands. When the device returned, the motor started with no order. A motor that was switched off by hand did the same with no restart.

**Cause.** Control does not go by the read-back of a lost device, so it went on commanding the motor on. The gateway took that command as the answer to its read-back, and forgot it.
The device came back as the gateway had last seen it, so nothing was reported, and the command was carried out like one whose write had been lost.

**Fix.** If a device is lost while a read-back of it is unanswered, the gateway reports its outputs again when it returns, and obeys no command that has not seen that.
The motor trips, as one that was found off.

**Test.** `a_motor_that_a_starting_gateway_has_found_off_stays_off_though_its_device_is_then_lost`, `a_motor_that_was_found_switched_off_by_hand_stays_off_though_no_copy_could_hear_of_it`,
`a_motor_found_stopped_stays_off_though_its_gateway_restarts_twice_and_then_loses_its_device`,
`a_read_back_whose_device_was_lost_before_the_next_command_is_told_again_when_that_returns`. The three stories failed before the fix. The seed, replayed with only the fix added, passes.

**Cost.** When such a device returns, a command that is on its way is not obeyed, so the gateway's outputs may hold for one more cycle.

At first each return cost that again: see [a device that comes and goes](a-flapping-device-stops-the-others.md).
