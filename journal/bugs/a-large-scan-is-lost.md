# A large scan is lost on a lossy network

The fix below has since [moved into the session, for every message](../decisions/spares-for-every-large-message.md).

**Showed.** On real processes, with no fault but random loss, the longest gap in 8 s was this, in one run each on a busy host. a12e9b08 had 2.4 s with 8,000 inputs at 10%.

| Inputs | 1% loss | 3% | 10% |
|--:|--:|--:|--:|
| 1,984 | 0.12 s | 0.2 s | 0.5 s |
| 4,000 | 0.16 s | 0.3 s | 1.8 s |
| 8,000 | 0.2 s | 0.6 s | 3.2 s |
| 14,592 | 0.3 s | 0.6 s | all 8 s |

**Cause.** A scan was one message, with a datagram for about 290 inputs, and was lost with any of them. Each repeat started afresh. At 10% loss one scan in 200 of the largest arrived.
The alarms that a restarted gateway's scans [carry until its first command](late-orders-count-at-an-approximate-start.md) add to that. With 15,000 standing, at 10% loss, its first command came 2.4 to 6.2 s after its start in eight runs,
and 2.1 to 2.9 s if its log was removed first. With 8,000 they made no clear difference. The simulator's gateways have no such log.

**Fix.** While a command is late, a scan of over 8 kB goes in pieces (`line/src/pieces.rs`). A holder that sees up to a quarter of them go missing asks for spares, and for 3 s each scan has one for every four pieces.
They are a Reed-Solomon code (`erasure.rs`), so any spare makes up for any piece. None is sent behind a queue of three cycles. Smaller scans, and so those of a line of 300 loops, go exactly as before.

In simulation, with 12,800 inputs, the median of six runs' longest gaps, and the lease plane's traffic:

| Network | Before | Now | A takeover before | Now | kB/s before | Now |
|---|--:|--:|--:|--:|--:|--:|
| healthy | 0.1 s | 0.1 s | 0.16 s | 0.16 s | 550 | 550 |
| 10% loss | 8.4 s | 0.2 s | 11.8 s | 0.33 s | 857 | 877 |
| congested | 0.45 s | 0.43 s | 1.1 s | 1.2 s | 718 | 816 |
| saturated | 2.2 s | 0.62 s | 3.7 s | 1.5 s | 1,042 | 945 |
| a link twice as wide as the scans | 0.27 s | 0.27 s | 0.8 s | 0.8 s | 572 | 572 |

On real processes, 14,592 inputs at 10% loss now had a longest gap of 0.19 s. With 15,000 alarms standing, the first command came 1.9 to 2.8 s after the start in eight runs, and 2.1 s without loss, on a very busy host.

**Test.** `a_gateway_with_nearly_as_many_inputs_as_a_file_may_have_is_driven_on_a_lossy_network` and the story after it, in `stories/alarm_floods.rs`, and the tests in `pieces.rs`.

**Cost.** Two messages in protocol 9. A piece's name takes about 3%, and spares a quarter. On a link that the scans nearly fill, which already had gaps of 1.4 to 1.8 s, they grew by up to 0.3 s.

**A starting gateway's readings,** which it [gives to other gateways' blocks](an-interlock-waits-for-its-gateway.md), were one message too. With 12,800 at 10% loss, an interlock on one of them stopped its motor after 1.4 to 1.6 s in three runs of four.
Over 8 kB they now go in pieces, and a gateway heeds a request for spares even while it keeps silent. In 28 runs the motor stopped within 0.6 s
(`while_it_is_starting_there_its_sensor_still_trips_a_motor_behind_another_gateway`). That is a third message.

**Tried.** Each was built, and run with 12,800 inputs at 10% loss.

- A scan's repeats complete one another. The repeats stop early in an outage, so 12 runs of 12 were late. It passes if no reading ever changes, since different scans then complete one another too.
- The holder also asks for the missing pieces. With 20 ms of delay 1 run of 18 was still late, and on a healthy network it asked for pieces that had only been overtaken.
- Spares whenever a command is late. That cured the loss, but on a link that the scans nearly fill, gaps of 1.8 s became 3.7 s.
