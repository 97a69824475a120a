# A line was `healthy` though long datagrams were lost, and its sensors were stale

**Showed.** A firewall dropped the gateways' datagrams of over 300 bytes to the copies' quiet ports. Sensors read `stale` at every copy, which was true, and the line was `healthy`. It also stayed so when an unused link lost long datagrams.

**Cause.** [Pings](healthy-with-a-points-port-blocked.md) were short, and no copy counts stale sensors among its waits. That would call a sound line ill, since displays lag for up to 13 s on purpose after a burst or behind a queue.

**Fix.** Every 15 s a copy follows a short ping of each points port and quiet port with one of full length, which is answered at full length. If that is lost, it follows each short ping that is answered with another.
After twelve in a row it names the node among its waits. A dead node or a deep queue answers no short ones either, so it is not blamed, and gets no more long ones.

**Test.** `a_line_is_degraded_while_a_gateway_gets_only_short_datagrams`, `long_pings_are_lost_once_a_dozen_short_ones_have_overtaken_them`, `short_answers_that_a_queue_lets_go_together_count_as_one`.

**Cost.** A field in the pings, in protocol 8. With four gateways, about 6 kB/s on a line of three copies and 13 kB/s on one of five.

**Open.** It takes 7 to 23 s, and not 2 (`healthy-without-long-datagrams`; `a_copy_that_gets_only_short_datagrams_from_a_gateway_finds_something_amiss` is expected to fail). The lease ports, and the links between gateways, get no long pings.
A host's MTU is the same for all its ports, so that matters only where the lease ports have a network or a firewall of their own. A candidate proves its links with long datagrams before it claims the line.

**Tried.** To find it within 2 s, every short ping was followed by a long one, and two lost in a row were enough. A line of five copies then sent 641 kB/s in place of 345, and at 10% loss it was `degraded` in 153 of 290 looks.
As it is now, it was in none of 291. Quicker repeats would mend the false alarms but not the traffic: only a long datagram shows that long ones pass, so each port needs one in every 2 s, on a network that is promised only a quarter to spare.
