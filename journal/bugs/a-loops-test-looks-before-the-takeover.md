# A loop's test looks before the takeover

**Found by** CI: in `a_loop_closes_through_a_real_device_and_survives_its_holder`, the last cycle was still the killed holder's.

**Cause.** The test's, by reading. It killed the holder, waited for the tank to reach its setpoint, and took that for a sign that a successor drove. On a busy host `baton status` is slow, so the tank could be there before the kill. The test then looked at once.

**Fix.** It reads the holder from the gateway's log, which takes no process, and waits for a successor's cycle before it waits for the tank. It passed twenty times at a load of 70 to 90 on 32 cores.
