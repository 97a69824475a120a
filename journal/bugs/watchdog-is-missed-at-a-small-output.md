# A watchdog that stops a barely turning pump goes unnoticed

**Showed.** By reading: an output of 0.45% that a watchdog had set to 0 passed for a device's rounding, so the next command started it again.

**Cause.** One tolerance of 0.5% served both for "has not moved" and for "is safe".

**Fix.** An output stands safe only within 0.1%, after the channel's own rounding, and reaching that is always a move.

**Test.** `a_pump_that_barely_turns_is_told_from_one_that_its_watchdog_has_stopped`.

**Cost.** None.
