# A frozen writer keeps the only connection

**Found by** an outside test's random storm.

**Showed.** The writer was stopped by a signal. A `one_connection` rack had no command until it woke, and its watchdog tripped.

**Cause.** The link's own timer stands still with its process.

**Fix.** While it has such a connection, the gateway holds off a kernel timer that would kill it.

**Test.** `a_process_that_freezes_with_a_devices_only_connection_is_killed_unless_it_has_hung_up`.

**Cost.** Such a gateway must start again after a freeze of 0.85 s, even if it has no spare.
