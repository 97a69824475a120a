# A large scan is lost on a lossy network

**Still open,** as `many-inputs-stop-output-under-loss`.

**Showed.** On real processes, with no fault but random loss, the longest gap in 8 s was this, in one run each on a busy host. a12e9b08 had 2.4 s with 8,000 inputs at 10%.

| Inputs | 1% loss | 3% | 10% |
|--:|--:|--:|--:|
| 1,984 | 0.12 s | 0.2 s | 0.5 s |
| 4,000 | 0.16 s | 0.3 s | 1.8 s |
| 8,000 | 0.2 s | 0.6 s | 3.2 s |
| 14,592 | 0.3 s | 0.6 s | all 8 s |

**Cause.** A scan is one message, with a datagram for about 290 inputs, and is lost with any of them. Each repeat starts afresh. At 10% loss one scan in 200 of the largest arrives.
The alarms that a restarted gateway's scans [carry until its first command](late-orders-count-at-an-approximate-start.md) add to that. With 15,000 standing, at 10% loss, its first command came 2.4 to 6.2 s after its start in eight runs,
and 2.1 to 2.9 s if its log was removed first. With 8,000 they made no clear difference. The simulator's gateways have no such log.

**Test.** `a_gateway_with_nearly_as_many_inputs_as_a_file_may_have_is_driven_on_a_lossy_network` is expected to fail.

**Tried.** Nothing was built. To refuse such files would stop plants that run well on sound networks. A holder could gather a scan's pieces across its repeats, which takes a new protocol.
