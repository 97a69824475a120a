# A refusing rack cuts another's doses

**Found by** an outside test.

**Showed.** One rack refused every write. The pair switched every one or two seconds, which cut every dose on the other.

**Cause.** A gateway forgot its refusals as it stood down. The holder's wait was reset after a second, which is what a refused heartbeat took to show.

**Fix.** The refusal shows at once, and is remembered. Later tries are planned switches, which wait for doses. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_rack_that_refuses_both_gateways_is_seldom_tried_again_and_never_during_a_dose`.
