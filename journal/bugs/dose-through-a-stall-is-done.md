# A dose that the watchdog ended during a stall is done

**Showed.** The gateway hung past the end of a dose. The watchdog had closed the valve after 3 s, and the answer was `done`.

**Cause.** On waking, the gateway ended doses by the clock before it looked for the safe state, or at the device.

**Fix.** Deadlines are taken in their order, and [the verdict waits for the device](endless-dose-is-done.md). A valve that is found closed counts as
open only until it was last known to be.

**Test.** `a_dose_whose_end_falls_in_a_stall_is_cut_whether_or_not_the_watchdog_closed_it`,
`a_dose_that_was_to_outlast_the_hold_is_cut_by_the_safe_state_unless_it_may_have_run_too_long`.

**Cost.** None.
