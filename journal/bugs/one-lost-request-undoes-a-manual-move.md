# One lost Modbus request undoes a manual move

**Showed.** `.MAN = 0` was saved, its write was lost, and the valve stayed at 40% on a healthy line.

**Cause.** The read-back was compared with the last command, so a write that never arrived looked like somebody else's move.

**Fix.** It is compared with what the device last acknowledged. If nothing has moved the output, the command stands, for up to `action_deadline_ms`.
One case cannot be told apart: an unanswered start, and a device found wholly safe after a watchdog's time. That counts as a trip.

**Test.** `a_manual_move_whose_request_is_lost_is_carried_out`, `a_command_that_never_arrived_stands_only_for_as_long_as_an_order_would`, and
`a_start_that_was_never_acknowledged_is_not_repeated_after_the_watchdog`, which guards the fix.

**Cost.** None.
