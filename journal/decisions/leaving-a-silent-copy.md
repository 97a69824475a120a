# Leaving a silent copy

**The choice: a client probes a copy that is late with a write, and repeats the write under its key at another only if that one answers while the first does not. Repeats come from a budget.**

**The problem.** As a machine lost power, a saved write's p99 was 4,800 ms in every run. A dead machine sends no reset. The client spent 1.5 s on a probe of both networks, and then its whole timeout on the write, before it asked the next copy.
A command lost 1.5 s more beforehand, waiting for the dead copy's status, since no living copy calls the line well just then.

| Two paired lines, three power cuts, side by side on a host with a load of 100; one run | p99, ms | Longest |
|---|--:|--:|
| Before | 3,039 | 3,381 |
| After | 91 | 173 |

## The options

| | Why not, or why |
|---|---|
| A shorter timeout | It is also the write's deadline, so a busy line would fail writes that it could save |
| A second request after a fixed time, as in gRPC's hedging | A line that is slow throughout gets twice the writes just when it cannot take them. A write may rightly wait for a cycle, an election or a disk |
| Watching for any answer on the connection, with no probe | A command has only the one request. A client with 17 requests a second to a copy sees 100 ms without one in a fifth of all moments |
| **A probe, and a comparison** | `HEAD /` costs a copy no lock and no disk, and all waiting writes share one. A copy that is slow to save answers it. On a host that is slow throughout, the others' status is as late |

The budget is gRPC's and Finagle's: a hundred repeats to begin with, and one more for every ten writes. It also covers repeats after a refusal, which used to triple the requests to a line that refused all.
A copy that cannot be reached or is catching up costs nothing, since it did no work.

The first request is not cancelled. Its deadline has not passed, so a failure is reported only when both have ended. Our first form forgot that for a refusal from the second copy, after which the first could still have saved the write.
A test that took a second request for a sign that the first was given up led us to it. That test now waits for the client to hang up.

The console waits 0.5 s in all. A browser has pauses of its own, and a person does not notice the difference.
The adapters need nothing. An OPC UA server writes only through the copy on its own machine, and dies with it. The others do not write.

**The benchmark's writes now have keys,** as the commands' always had, and that costs the plant some bytes and memory which earlier figures lack. The drills keep one attempt for each copy, each with values of its own, so that their audit can tell which took effect.

## Ports on one computer

[An earlier guess](where-the-time-goes.md#why-the-last-were-last) was that shared port numbers inflate the gap after a kill. With 1,320 sockets in all, and two runs of 20,000 datagrams each:

| Sockets on the port | 1,320 | 132 | 88 | 22 | 1 |
|---|--:|--:|--:|--:|--:|
| µs to a dead address | 15.7 | 8.2 | 7.9 | 7.3 | 6.9 |
| ...to a live one | 4.3 | 4.2 | 4.0 | 4.2 | 4.2 |

So the search is over half the cost even with hot caches, and nine tenths of it go once six lines share a port in place of sixty. Plants of up to six lines keep the ports that the guides name.
