# A restart puts off the safe state

**Showed.** In the simulator, a gateway waited 2.8 s with no holder and then restarted. It held a motor for 5.8 s.

**Cause.** A new life counted the lives that had obeyed nothing, but not the end of the last one that had. The log did not show it.

**Fix.** While commands are missing, the gateway logs `uncommanded` every 0.3 s, and its next life counts up to the last of those.

**Test.** `a_restart_does_not_put_off_the_safe_state`, `the_life_that_obeyed_the_last_command_uses_up_the_same_hold`.

**Cost.** Up to ten records for each outage. If a line's copies are stopped before its gateways, the time between counts against the hold when it starts again.
