# Racks as processes, and framing our own requests

Only a device can say whether two gateways wrote to it at once, so a paired plant needs devices that are processes and keep a log. Sixty paired lines
have 480 gateways and 240 racks, and each gateway polls about 11,000 sensors ten times a second.

## What it cost at first

The benchmark already had racks, inside its own process, and `tokio-modbus` in the gateways. One line's four gateways then took 14% of a core where they take 2% without
devices, and its seven nodes 54 MiB instead of 23. Twice as many gateways on sixty lines would have been 17 cores before the racks' own share. Two things were to blame: 90 round trips
in each poll, and a map of 48 bytes for every sensor of every device in every node.

| Option | Why, or why not |
|---|---|
| The spare polls only what control reads | It halves the cost at best, and the display would be stale at each switch |
| Poll monitoring sensors less often, or report by exception | The standard load would no longer be the same with racks as without |
| **Send a poll's requests together** | Modbus TCP numbers its requests for this, and real devices take a few. `tokio-modbus` cannot, so we frame six function codes ourselves, in about 100 lines |
| **Keep a family of sensors as one run** | The file already writes them so |

One line under the standard load, in percent of a core: the middle of three runs of 10 s, of the test build, on a machine whose cores were all busy with other work.

| | Copies | Gateways | Racks | Nodes' memory, MiB |
|---|---|---|---|---|
| Gateways that simulate | 6.2 | 1.8 | | 29 |
| `--modbus` | 6.5 | 4.3 | 0.8 | 29 |
| `--paired` | 8.0 | 8.9 | 0.9 | 40 |

So a spare costs what a writer does, since it polls as much. With no clients, the nodes of a line sent 430 datagrams and 190 kB a second, and with pairs 1,150 and about 390 kB.
Each gateway also takes 240 kB a second from its rack.

Framing our own also made RTU about 30 lines of framing, and EtherNet/IP's two tag services 180, with no new crate to build. The crates for those send from tasks of their own, where no deadline reaches.

## The link deals in words

A revision renumbers actuators and may change any channel, while a write is on its way. The first sketch swapped the link's map and translated each report from the old one. It was simpler to take the map
away from the link: it reads and writes blocks of words, and the drive thread finds each channel in whatever report it has. A changed scale then applies to the very next scan, an output that keeps its
channel is not disturbed, and a new one is not written until it has been read back.

## Two ways in which a write could still be late

**A stall after the last look at the clock.** The guide listed this as a limit that nothing could close. But a thread that was stopped or preempted comes back through the kernel, which first delivers any signal that is
due. So each write now arms a timer for its deadline, whose handler puts `/dev/null` in the place of the socket. It costs two system calls. The test sleeps between the look and the write, and nothing arrives.
What remains is a machine that is paused inside the `write` itself.

**TCP's own repeats.** `TCP_USER_TIMEOUT` counts from the first repeat, and the first always leaves, 200 ms after the write. For a single gateway that was harmless. For a pair it is after the partner's first write.
`TCP_RTO_MIN_US` (Linux 6.15) brings the repeat forward to a quarter of the timeout, and the rest of the timeout ends it. On an older kernel the route's `rto_min` does the same.

## A device that admits one connection

The spare cannot show that it reaches such a device, and cannot be given its readings before it is chosen. A way to choose a gateway blind would have been a second kind of switch in the protocol. Instead the driver
lets go after five cycles without a command, and the other gets in. The holder already prefers the gateway that reaches more devices, so the protocol knows nothing of this. The price is a slower switch.

## Two networks

Pairs and two networks each passed their own drills, and together stopped every actuator for 3.2 s: the racks were on the first network only. A gateway could hold a connection on each, but then
one write could be on its way by two routes. So a device may have two addresses, and each gateway of the pair uses one. A failed network is then a writer that has lost its devices: the worst of 18 gaps was 153 ms.

## What the audit asks of a device's log

It does not trust the gateways' turns. A change of writer is sound if the new writer's last logged command is later than the old one's, which catches a late write and any write by the spare. Two gateways that
are both commanded would pass that, so three changes in 150 ms fail too. A pair's gaps come from the same log: a command that is accepted and never arrives ends no gap.

Six lines were switched 19,621 times in 110 s, each time in the middle of a dose. The racks saw none opened twice, and the longest gap was 127 ms.

## What the racks saw

`baton bench --paired --machines 3 --lines 8 --rounds 4`, in one run of the test build. The machine was shared and had no idle core: a sleeping thread woke up to 84 ms late, so the tails are partly its own.
Sixty lines did not fit beside the other work. Gaps are in milliseconds, of 32 strikes each.

| Case | Median | Worst |
|---|---|---|
| `writer-kill` | 171 | 200 |
| `writer-stall` | 171 | 313 |
| `writer-cut-copies` | 170 | 218 |
| `writer-cut-devices` | 140 | 170 |
| `writer-restart` | 108 | 111 |
| `holder-machine` | 123 | 145 |
| `writer-machine` | 173 | 204 |
| `third-machine` | 107 | 111 |

The first runs found what the model could not: healthy writers replaced because a repeated command looked unanswered, a takeover that outwaited writers which had already been replaced, and
voluntary switches that took 4 s on the congested network. [Gateways in pairs](gateways-in-pairs.md) has the cures.
