# A viewer could hide an alarm from the next operator

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as "Acknowledged here", uncounted and with no button, for an operator who signed in after a viewer.

**Cause.** Whatever could not be saved, for any reason, was acknowledged in the browser's lasting storage.

**Fix.** Only an operator can do that, and only while the line cannot save. It ends with that, or with their session.

**Test.** `nobody_can_hide_a_system_alarm_from_the_next_operator`.

**Cost.** An alarm that outlasts the outage must be acknowledged again.
