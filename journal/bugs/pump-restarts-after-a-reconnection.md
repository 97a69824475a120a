# A pump restarts when its gateway returns just before the watchdog trips

**Showed.** The watchdog stopped the pump between the read-back and the first heartbeat, and the first command started it again.

**Cause.** The read-back was trusted although the watchdog was still hungry.

**Fix.** A read-back counts only if the watchdog has been fed throughout. Otherwise the link reads back, feeds, and reads back again.

**Test.** `a_pump_that_its_watchdog_stopped_just_after_a_read_back_stays_off`.

**Cost.** One more read-back after an outage.
