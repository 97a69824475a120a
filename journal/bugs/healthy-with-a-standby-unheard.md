# A line was `healthy` though a gateway did not hear a standby

**Showed.** A standby's datagrams to one gateway were lost, so it could not have taken that gateway over. It heard the gateway as ever, and found nothing amiss.

**Cause.** A standby sends no commands, and nothing answered what it does send.

**Fix.** A gateway that has not heard a copy's point plane for 1.5 s tells it so with every scan, and the copy lists that among its waits.

**Test.** `a_standby_learns_that_a_gateway_does_not_hear_it`, `a_serving_copy_that_a_gateway_does_not_hear_says_so`.

**Cost.** One new part on the wire, which a sound line never sends.

**Tried.** At first only the point plane's messages counted. At 10% loss on a busy machine, a sound line of five copies was then `degraded` for this reason in 4 of 252 looks. The likely cause is that a copy which suspects a queue
sends a gateway little but one report a second, so that one loss is enough. Its [pings](healthy-with-a-points-port-blocked.md), which are repeated when one is lost, now count too (`a_copy_whose_pings_arrive_is_not_told_that_it_is_unheard`).
