# Two networks: everything on both

## The problem
Copies were redundant and the switch between them was not. With it dead, every actuator of every line held for 3 s and then went to
its safe state. The aim was that either of two networks may fail, also silently or in one direction, with no cycle lost and no takeover.

## The choice
| Option | Why not, or why |
|---|---|
| Bonding or a ring under one address | A bond watches its own link, so it misses a dead switch one hop on and a cut in one direction. It also cannot be tried on one machine. It can still be used under either of our networks |
| One network at a time, with a switch-over | Something must notice first, and noticing takes longer than a late cycle may. It would also race the detection of a failed holder |
| The lease plane on both, the point plane on whichever seems better | The plan at first, since the point plane sends more. It needs a probe, a choice for each peer and direction, and a rule against flapping. And it saves no capacity: each network must be able to carry everything on the day that the other fails |
| **Every datagram on both, and the first counts** | Chosen. It is how PRP (IEC 62439-3) works, one layer up |

Only the last was built. It needed no change to any protocol, because a session already had a replay window: the second arrival is a
datagram that has been seen. A datagram is sealed once and sent twice, and a message can be put together from fragments that came
by different networks. Each network has a window of its own, so a twin is not counted as a replay, and does not raise the flood filter.

## The alarm
A redundant network that has failed unnoticed is no redundancy. Since everything goes on both, each is the other's probe, and nothing is
sent for the alarm: a network is silent for a peer once it has missed five datagrams in a row, over a second, that the other brought.
Comparing when each was last heard would not do. On an idle link the first twin to arrive would put the other network seconds behind, and
a dead peer would leave its last verdict standing. Only the receiver can see a cut in one direction, so gateways put what they find in
their telemetry. Both planes are watched, since a firewall can shut one port.

## What else had to carry on
- **A start with the cable out.** Many hosts drop an address with its carrier, and `bind` then fails. So a node that restarted during a
  failure would have stayed down. It now binds an absent address with `IP_FREEBIND`, provided that its other one is there.
- **HTTP.** A request that may be repeated takes the other network too, once its own has brought no answer *to any request* for 250 ms. At first its own wait was enough.
  Then a run of 60 lines on a machine with a load of 200 failed: answers took over a second before any cut, so every read was sent twice, and
  the clients never recovered. The machine was the cause, but a client must not double its load on a copy for being slow. A write may not be: a second copy of it could land after a
  later write. At first a write simply took the last good network, so the first one after a failure waited out its client's timeout, and was in doubt. Now a write on a route that has
  not answered for 250 ms waits for a `HEAD /` on both. That costs an idle client one round trip. A write that is under way as its network fails is still in doubt.
- **Sockets for each peer.** Each network has its own, so a dead switch, whose datagrams wait for ARP, fills no buffer of the other. They are connected to themselves, which
  an absent address does not allow, so they are opened when it appears. A thread waits on one file, which for two networks is an `epoll` set: no wait had to change.
- **Edits.** Certificates and `processes.json` have the addresses from `init`. A second address that was edited in would have worked between nodes and not for clients, so it is refused like any move.

## What it does
The drill `two-networks` cuts each network for 5 s, then one way, then each in turn twelve times. A copy catches up and another takes over with one network down. On a machine that was 9% idle it held
36 of 36 expectations, and its longest gap was that takeover's 169 ms. The figures below are from the first build of this design, on an earlier release, whose benchmark had cases for it.

Real processes, 10 lines under the standard load, the development profile, on a machine shared with eight builds. Each network was cut for 3 s
(`baton bench --networks 2 --case first-network,second-network,one-way-networks`):

| Fault | Samples | Gap, ms: median / worst | Takeovers | Failed writes |
|---|---|---|---|---|
| The first network | 30 | 105 / 113 | 0 | 0 |
| The second | 30 | 102 / 112 | 0 | 0 |
| The holder mute on one and deaf on the other | 30 | 104 / 111 | 0 | 0 |

On 20 lines, at a load of 300, the worst of 120 more samples was 131 ms, again with no takeover and no failed write.

It is worth as much when neither has failed and both are bad, since their losses are independent and the quicker one sets the delay.
In the simulator, over 300 seeds of a minute and one power cut of the holder each, with the failure detection of that day:

| Links | Networks | Gaps of 200 ms at one gateway, in 5 hours | Needless takeovers | Gap at the power cut, ms: median / p99 |
|---|---|---|---|---|
| lossy | 1 | 931 | 2 | 245 / 400 |
| | 2 | 0 | 0 | 164 / 200 |
| congested | 1 | 18,989 | 5 | 696 / 1,026 |
| | 2 | 1,477 | 0 | 421 / 549 |

Real processes agree. On `congested`, 10 lines lost 1,131 cycles in 20 s with one network and 86 with two, and the median gap of 30 power cuts
fell from 777 to 550 ms (one run each). Two real networks that share a cause, such as the same flood of displays, will gain less.

## What it costs
Three alternating runs of 10 lines under the standard load, on the same crowded machine:

| | One network | Two |
|---|---|---|
| Cores | 1.02, 1.03, 1.02 | 0.99, 1.15, 1.09 |
| Memory, MiB | 232 to 233 | 233 to 235 |
| Datagrams a second, in the congested runs | 11,700 | 21,900 |
| MB a second, in those | 3.2 | 6.4 |

So it takes about 5% more CPU, with a spread as large as that, and twice the traffic in all, which is the same on each network. We had
expected far more CPU. On one machine both twins arrive before the receiver has woken, so they cost one wake-up. Where one network is
slower than the other they will cost two, and that has not been measured.

## Limits
- It has not run on two real interfaces. The drills cut addresses on loopback.
- Nodes do not relay, so two that have each lost a different network cannot talk.
- The point plane backs off when a queue stands, and sees only the quicker network. A much slower second network can therefore stay full
  unnoticed until it is needed. The lease plane's DSCP mark is set on both.
