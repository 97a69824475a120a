# The test of a dead gateway's pump fails on a slow disk

**Showed.** It read no trip, in one of two runs on a busy machine. The pump did stay off.

**Cause.** It read `.TRIP` once, and a trip is shown only when it has been saved.

**Fix.** It waits for the first trip to be shown, requires that to be the safe state, and then checks every write to the pump.

**Test.** `a_dead_gateway_starves_the_devices_watchdog_and_the_pump_then_stays_off`.

**Cost.** None.
