# A dose of 6 s that ran for 3 s is reported done

**Showed.** The device's watchdog was set to `hold_ms`, as the guide advises, and the gateway stalled for 6.5 s in a dose of 6 s. The watchdog closed the valve after 3 s, and the answer was `done` where G8 promises `cut`.

**Cause.** The same as for [any dose whose end falls in a stall](dose-through-a-stall-is-done.md): the waking gateway ended it by the clock.

**Fix.** The same: the safe state that fell due first is taken first, and the verdict waits for the device.

**Test.** `a_dose_that_was_to_outlast_the_hold_is_cut_by_the_safe_state_unless_it_may_have_run_too_long`.

**Cost.** None.
