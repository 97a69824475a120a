# An alarm's old value was shown as live

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as "83.00 °C" in both alarm lists, 76 s after its gateway died. `/v1/alarms` said `good`.

**Cause.** The values in that answer had no quality, and the answer's own came only from the saved states.

**Fix.** Every value of a panel has its quality. The answer is `stale` while a watched point is, since that alarm cannot rise.

**Test.** `an_alarms_value_is_stale_in_both_lists_once_its_gateway_is_dead`.

**Cost.** One dead gateway puts the whole list in doubt.
