# A pump restarts after its gateway has stalled

**Showed.** The gateway stalled until the watchdog had stopped the pump, and started it again on waking.

**Cause.** The connection outlived the stall, and was trusted.

**Fix.** Just before each write the link measures how long the watchdog has gone unfed. Beyond two cycles and a timeout, it [reads back
first](pump-restarts-behind-a-bridge.md). A slow device is given heartbeats between its requests, so that it is not always in doubt.

**Test.** `a_pump_that_its_watchdog_stopped_during_a_stall_stays_off`.

**Cost.** A watchdog must be longer than two cycles and two timeouts. A stall in which the gateway's clocks stand still [is seen in another way](pump-restarts-after-an-unseen-trip.md).
