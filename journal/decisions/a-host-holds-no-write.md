# A host holds no write

Code: `crates/devices/src/modbus/held_writes.rs`, and `next_hop`, `outbox`, `tripwire` and `first_process` in `crates/os`.

## The problem

An outside test pulled a writer's cable for 0.6 s. The partner shut a valve, and half a second later the old writer's 80% arrived. Nothing froze, and the rack was punctual.
Linux forgets a neighbour when the carrier goes, and keeps packets for it until ARP answers. Our reset queued *behind* the write.
[Our list of where a write can wait](a-new-writer-reads-first.md#every-way-that-we-found) had "the network", and took the gateway's own host for safe once the socket was reset.
Every test ran on loopback or a TUN device, which have no ARP and no carrier.

A second test ran the gateway as process 1 of a container. Linux drops a timer's SIGKILL to that process, so it stayed frozen, and TCP repeated its write. The adapters' watchdog had the same hole.

## Every place in the host

| Where the write waits | What stops it |
|---|---|
| In the gateway, or the socket's queue | The reset, as before |
| In TCP, for a repeat, while the gateway runs | It gives up within 100 ms. A longer timeout is refused without `turn` |
| The same, while it is frozen | The kill at 150 ms. It used to wait for the permit's end, but a repeat within a long permit can itself wait for ARP |
| The same, on a route with a low `rto_min` | The gateway reads the socket's timeout before each write, and sends none |
| For ARP, to the device or to a router | `SIOCGARP` before each write |
| For ARP, if the neighbour goes between that question and the write | The recall. If the gateway dies too, the unit's two sysctls |
| In the interface's queue, or its driver's, as behind pause frames | The recall |
| For ARP in the host of a container, where the question cannot see | The recall. If the gateway dies too, the sysctls on that host |

**The recall.** A write is sent by `sendfile` from a page of memory, so a queued packet only points to it. When the connection is given up, the gateway changes the function code in that page to a read's. The checksum is made only as the packet leaves, so the device gets a valid segment.
A second step zeroes the values, since some servers go by the function and not by the stated length, and would take them for a request. That [shut a valve](../bugs/a-recalled-write-shuts-a-valve.md), and is gone.

## Options

The first six were run with a small client and a virtual cable, before any of this was built.

| Option | Carrier goes first | And the client never closes | The write is lost first, with a timeout of 400 ms | Verdict |
|---|---|---|---|---|
| Nothing | Late | Late | Late | |
| Ask by `SIOCGARP` | Sound | Sound | Late | **Built,** with the limit on the timeout. Alone it leaves the moment between question and write, which a busy host stretches |
| Spoil a zero-copy buffer | Spoiled | Late | Spoiled | **Built.** Alone it fails if the gateway dies. It needs no route, and covers queues that no question can see |
| `unres_qlen_bytes = 0`, `arp_evict_nocarrier = 0` | Sound | Late, and sound | Sound | **In the unit.** With the first, the reset takes the write's place in the queue, also when a kill sends it |
| Flush the neighbour at the timeout | Sound | Late | Sound | It gives the gateway `CAP_NET_ADMIN` for no more than the recall does |
| A permanent neighbour entry | Sound | Sound | Sound | A replaced rack would stay out of reach until somebody edited the entry |
| Ask by netlink | | | | It knows IPv6 and policy routing, but the sandbox would have to allow it. With policy routing the main table may name the wrong neighbour, and then only the recall and the sysctls protect |
| Ask again just after the write | | | | Older kernels take the lock on all links for that question, and a process that waits for it cannot be killed |
| `MSG_ZEROCOPY` for the recall | | | | It needs the error queue, and counts against the limit on locked memory |
| Spoil only if a packet still counts against the socket | | | | Built first, so that no test's rack or router on the same machine would be mended too. An outside test then put the gateway in a container's own network. Its host held the write, which no longer counted, in 4 runs of 8. The tests' cables now copy their packets instead |
| Have the kernel spoil the page, by putting it in an AIO ring that a timer completes | | | | Not tried. It might cover a dead gateway and the old freezer too, but rests on a layout that nobody promises |

For process 1, refusing to start would break `docker run` until somebody added `--init`. So it forks, and the parent only passes signals on, reaps, and exits as the child does.

## Measured

Twenty lines ran at once, each in namespaces of its own, with a simulated rack that wants 8 ms between requests. Each lost its writer's carrier 50 times, at a random moment, for 0.2 to 0.9 s.
Half had a router before the rack. The audit judged each rack's log. The machine had 32 cores and a load of about 25, and ran Linux 7.3, with neither sysctl.

| Build | Flaps | Switches | Late writes, direct | Through a router | Lines that the audit failed |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 1,000 | 840 | **69** | **93** | 20 |
| With the question and the recall | 1,000 | 840 | 0 | 0 | 0 |
| The same, with the recall always made and cables that copy, at a load of 100 | 1,000 | 807 | 0 | 0 | 0 |

The audit needed no change. It was clean in the first report only because that rack kept no log for it.
`BATON_FLAPS=50 BATON_FLAP_SEED=n` repeats one line, with n from 1 to 20.

## What is left

G12 lists it: a write that is held beyond the host; a host on which no timer can kill; and a write in the interface's queue whose gateway dies before its timeout.

## The old freezer

The freezer of cgroup v1 keeps even SIGKILL waiting. On thawing the gateway dies before it can send anything, but meanwhile its socket stays open, and TCP repeats a lost write.
At first we only warned of it in G12, since every container of such a host is in one, whether or not anybody ever pauses it. But a warning is no fix, and one `docker pause` is all that it takes.

| Option | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` | From what we know of Linux's timers, it is judged only after the first repeat. Not run |
| Lengthen each permit by that one repeat | Every switch on such a host would cost five cycles, and the repeat can still wait for ARP |
| Have an AIO ring's completion spoil the page | It needs `vmsplice`, which some containers forbid, so the refusal would be needed as well. Not built |
| **Refuse** | A paired gateway in such a group does not start, if it writes a device on another machine that has no `turn`. systemd puts no service in one |

A container with a cgroup namespace sees its group as `/`, so that counts too. A gateway that is moved into such a group while it runs is not noticed until its next start or revision.
