# A gateway's restart was shown as a takeover

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as "a takes over" on a trend, though a held throughout. The gateway's alarm, returned and unacknowledged, was not counted.

**Cause.** Every new epoch passed for a new holder. The count left out returned system alarms, unlike those of the process.

**Fix.** A tenure says whom it `follows`. One test says whether an alarm needs acknowledging.

**Test.** `a_gateways_restart_leaves_an_alarm_that_is_counted_and_no_takeover`.
