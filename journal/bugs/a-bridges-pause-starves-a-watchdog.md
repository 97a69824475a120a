# A bridge's pause starves a watchdog

**Found by** a test of the fix.

**How it showed.** With `connect_pause_ms = 1000`, a meter's lost answer starved a drive's accepted watchdog for 1.3 s.

**Cause.** The check counted timeouts, but not the pauses after them.

**Fix.** It counts those too.

**Test.** `a_watchdog_must_outlast_a_neighbours_timeout`.

**Cost.** None.
