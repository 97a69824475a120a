# An expired force is told again

**Found by** the simulator: seed 20000725, of 12,000 that mixed every hazard.

**Showed.** A sensor was forced for 8 s, and then nobody drove for 15 s. In their first steps after that, blocks behind other gateways took the forced value as good.

**Cause.** The new holder dated the gateway's state by turning its stamp into a time on its own clock. That clock has no times before its zero, so the state seemed no older than the holder's own life, and the force still in its time.

**Fix.** `ClockBound` adds up an age without naming that earlier time. It dates scans too.

**Test.** `a_holder_that_has_just_started_gives_no_other_section_a_force_that_expired_before`.

**Cost.** None.
