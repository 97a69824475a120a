# A motor starts seconds past its order's deadline, when its device returns

**Showed.** In the simulator, an order reached control late but in time. Its write was lost, and the device was away for three seconds. The motor then started, about
6 s after its order. It could have been 10 s. A `.MAN` did the same.

**Cause.** [A command that never arrived](one-lost-request-undoes-a-manual-move.md) stood for `action_deadline_ms` from the command, on top of what its order had used up.

**Fix.** Control's state holds, for each actuator, the date of the order that put it where it is. The gateway counts from that. A motor whose start is given up trips, as one that was found off.

**Test.** `a_start_that_was_lost_on_its_way_to_the_device_keeps_the_deadline_of_its_order`, `a_manual_move_that_was_lost_on_its_way_to_the_device_keeps_the_deadline_of_its_order`.

**Cost.** One more word of state for each actuator, which changes only with an order. The deadline is checked when the device is read back; the write follows with the next command.
