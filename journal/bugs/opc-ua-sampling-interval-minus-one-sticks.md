# An OPC UA item with sampling interval -1 sticks at a value that has gone

**Showed.** A point went 10, 90, 10 between two publications, and the client showed 90, `Good`.

**Cause.** The library set 90 aside, dropped the second 10 as unchanged, and then published 90.

**Fix.** See [the hot failover](opc-ua-hot-failover-shows-an-old-value.md): the subscriptions are now our own. Nothing is set aside, and a negative interval is revised to the subscription's.

**Test.** `an_item_sampled_at_its_subscriptions_interval_shows_a_value_that_has_come_back`.

**Cost.** None of its own.
