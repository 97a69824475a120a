# A device that comes and goes stops its gateway's other outputs

**Showed.** In simulation, after a gateway's restart, a device that returned every 200 ms cost half the cycles at a round trip of 120 ms. At 220 ms no command was obeyed until the safe state.

**Cause.** [An earlier fix](a-motor-found-off-starts-when-its-device-returns.md) tells control again of a read-back whose device was lost before it was answered, and refuses the commands that have not seen that.
A device that was lost again within a round trip left that unanswered too, and so on.

**Fix.** A read-back is told again only once. If the device is then lost again, scans do not say so until a command has answered the read-back, or the safe state comes. So control goes by it, and the next return is no news.

**Test.** `a_device_that_keeps_coming_and_going_as_its_gateway_starts_stops_no_other`, which failed before; `a_read_back_is_told_again_only_once_and_a_further_loss_waits_for_its_answer`;
`a_motor_that_was_found_off_stays_off_however_often_its_device_comes_and_goes`.

**Cost.** Control hears of such a second loss later, ordinarily by up to a round trip and a cycle. The gateway itself knows at once, and starts no dose there. The first return still holds the outputs for a round trip.
