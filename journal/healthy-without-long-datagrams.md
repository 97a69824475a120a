# A line is `healthy` though long datagrams are lost, and its sensors are stale

**Showed.** A firewall dropped the gateways' datagrams of over 300 bytes to the copies' quiet ports. Sensors read `stale` at every copy, which was true, and the line was `healthy`. It also stayed so when an unused link lost long datagrams.

**Cause.** [Pings](healthy-with-a-points-port-blocked.md) are short, and no copy counts stale sensors among its waits.

**Fix.** None: this is `healthy-without-long-datagrams` among the known issues. Two were weighed, and neither was built. Pings of full size would take about twenty times their present traffic, on networks whose congestion they would then cause.
And to count stale sensors would call a sound line ill, since displays lag for up to 13 s on purpose after a burst or behind a queue. A longer limit than that, or one long ping in many, would find the fault, but not within 2 s.

**Test.** `a_copy_that_gets_only_short_datagrams_from_a_gateway_finds_something_amiss`, which is expected to fail.

**Cost.** None.
