# Injecting faults from outside

A fault switch inside the product tests a binary that nobody runs, and could be left on in one that somebody does. So every
fault of a drill is applied from outside. The means had to work without root, on a kernel with no `netem`, with nothing else
installed, and for 60 lines on one machine.

Timings here are rough: one run each, on a 32-core virtual machine on which builds were running.

## Cutting links: routing rules
| Option | Why not, or why |
|---|---|
| nftables | works, but `nft` must be installed, and every cut starts a process |
| a `blackhole` routing rule | the sender's `sendto` fails, and a pulled cable tells nobody |
| dropping in the relay below | one cut would put all 60 lines' traffic through the relay, in the very runs that time a takeover on a healthy network |
| **a rule that routes the link to a TUN device that nobody reads** | silent, in the kernel, and one netlink message |

Each node has its own loopback address, so one namespace is enough. Loopback traffic normally skips policy routing, because local
delivery is the kernel's first rule. We move that rule behind ours.

Isolating 60 holders at once takes about 840 rules. They were added in 7.3 ms and deleted in 3.2 ms. The kernel scans rules in
order, so while all were in force a datagram's median trip rose from 43 to 52 µs. With none, the path is plain loopback.

The kernel deletes the first rule that has all the fields given. Plugging a node back in ("from A") could thus delete one of its
cuts ("from A to B"), so each shape of rule has its own priority, and a test holds that.

## Loss, delay and a shared queue: a relay
One more rule sends every datagram to a second TUN device, whose reader decides its fate and writes it back later. The usual
stand-in for `netem`, VDE's `wirefilter`, needs two programs and two devices for each of 480 nodes, and gives no queue that they
all share.

Datagrams of 600 bytes among 240 sockets, each with a thread of its own, for 4 s, with a delay of 20 ms asked for:

| Datagrams a second | Lost | Beyond the 20 ms: median / p99 / worst | The relay's CPU |
|---|---|---|---|
| 60,000 | 0 of 240,000 | 0.6 / 1.0 / 4.9 ms | 1.3 cores |
| 120,000 | 0 of 480,000 | 0.8 / 2.5 / 6.6 ms | 2.1 cores |

One thread would not do, so the device has up to four queues. Much of that CPU is the waking of receivers, which on plain loopback
the sender pays for: a `sendto` took 17 µs there and 4.6 µs into the relay. **So nodes look cheaper on a bad network than they
are, and cost must be measured on a healthy one.**

Bursts of loss are timed in milliseconds and not counted in packets. A lease link carries a few datagrams a second, and a burst of
"five packets" would last ten times as long there as on a busy link. Tests check each network's figures against its definition.

The relay lives in the drill's own process, and that bit us once: see [what the drills found](what-the-drills-found.md). Every
verdict now says how late the relay was.

## Clocks, disks and one thread: a preloaded library
`libfaketime` hangs Rust's timed waits: they hand the kernel an absolute deadline on `CLOCK_MONOTONIC`, which it bends. A time
namespace gives an offset but no rate. So we wrote our own, [`checks/preload`](../../checks/preload/src/lib.rs). It bends
`CLOCK_MONOTONIC_RAW` and `CLOCK_BOOTTIME`, the only two that time a lease, and leaves `CLOCK_MONOTONIC` true. Its settings are atomics in
a mapped file, so a fault starts without any signal, and a clock that changes its rate makes no step.

The same library stalls and fails the disk. `fsfreeze` needs root, FUSE needs a mount for each node, and `strace` slows every call.

It also gives the one stall that matters. SIGSTOP at a random moment nearly always finds the holder asleep; it wakes, sees that its
lease is over, and sends nothing, and the gateway's own check is never tried. `stall_command` holds the drive thread *inside*
`sendto`, after its last look at the lease, and the scenario demands a rejection in a gateway's log.

`cargo run`, `cargo test` and `cargo install` do not build a sibling `cdylib`. So the lab's build script compiles the library, the binary
carries its bytes, and a drill writes them beside its plant. None of it is linked into the binary.

## Judging
A drill's expectations are judged afterwards from the gateways' logs, not by polling while it runs. A poller on a loaded machine
measures its own lateness.

The audit excuses a breach whose conditions did not hold, so a wrong excuse could hide a bug. Scenarios therefore state their own
expectations too, which nothing excuses, and each test names the promises that the audit must have exercised.
