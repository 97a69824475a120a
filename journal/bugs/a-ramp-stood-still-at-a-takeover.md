# A ramp stood still at a takeover

**Not a bug.** [An outside check](../decisions/an-outside-check-of-the-speed-work.md#the-record-of-promises) on a starved machine twice saw a rising output stand still for just a new holder's first step.

**Cause.** That step's reading was bad, and [a bad reading pauses an integral](../../docs/control.md). The recorder played the device, and had stood still. Its own records prove it, since a gateway numbers the scans that it shows, whoever holds the line:

| Seed | The device's flow, as clients read it | The output |
|---|---|---|
| 970564300 | Good in scan 0x7c, **bad in 0x80,** and good in 0x81. The bad one was read 25 ms after the step | It stood for one step, and then rose by one step and not by two |
| 4021999 | **Bad in scan 0x102,** read at two copies within 40 ms of the step, and good in 0x103 | The same |

A step that a takeover had lost would have been made up by the next, since control counts the time between scans.

**Test.** `a_new_holders_first_step_stands_only_if_its_scan_was_bad` replaces a holder in three ways, at seven moments of the cycle. No step stands with good readings, and exactly one with one bad scan.
