# A line was `healthy` though long datagrams were lost, and its sensors were stale

**Showed.** A firewall dropped the gateways' datagrams of over 300 bytes to the copies' quiet ports. Sensors read `stale` at every copy, which was true, and the line was `healthy`. It also stayed so when an unused link lost long datagrams.

**Cause.** [Pings](healthy-with-a-points-port-blocked.md) were short, and no copy counts stale sensors among its waits. That would call a sound line ill, since displays lag for up to 13 s on purpose after a burst or behind a queue.

**Fix.** Every 15 s a copy sends each port of each other node a ping of full length, which is answered at full length, and a gateway does so to its siblings' lease ports. One that has no answer in 2 s is repeated about twice a second,
and after twelve in a row the node is named among the waits. They go only to a node that has just been heard, so a dead one is not blamed. The simulator does not send them.

**Test.** `a_line_is_degraded_while_a_gateway_gets_only_short_datagrams`, `a_line_is_degraded_while_a_gateways_lease_port_gets_only_short_datagrams`,
`long_pings_are_lost_once_a_dozen_short_ones_have_overtaken_them`, `a_long_ping_that_waits_in_a_queue_is_not_repeated`.

**Cost.** Two messages and a field, in protocol 8. With four gateways, about 10 kB/s on a line of three copies and 21 kB/s on one of five.

**Since then.** That took 8 to 25 s. [The table of links](../decisions/one-table-of-links.md) now sends a full heartbeat every 3 s with a short one beside it, so a loss shows at once, and twelve take about a second. A fault shows within 5 s, or 18 on
a slow network. The tests of the pings are replaced by `a_link_that_loses_only_long_datagrams_is_called_narrow_within_five_seconds_and_then_sound_again` and `a_lease_port_that_gets_only_short_datagrams_is_named_within_five_seconds`.

**Tried.** To find it within 2 s, every short ping of the point plane was followed by a long one, and two lost in a row were enough. A line of five copies then sent 641 kB/s in place of 345, and at 10% loss it was `degraded` in 153 of 290 looks.
As it is now, it was in none of 291. Quicker repeats would mend the false alarms but not the traffic: only a long datagram shows that long ones pass, so each port needs one in every 2 s, on a network that is promised only a quarter to spare.
