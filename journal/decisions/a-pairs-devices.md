# A pair's devices

The Modbus link was built for one gateway: it feeds the watchdog at each scan, writes the safe state itself, and takes any move that it did not make for an upset. With a partner all three are wrong.
A write without a permit could follow the partner's, and while the partner writes, the outputs move all the time.

## What the link knows without a heartbeat of its own

A single gateway is sure of its outputs while it has fed the watchdog without a pause. A paired one may feed it only under a permit, so every takeover is a pause, and a spare has never fed it.

| Option | Verdict |
|---|---|
| Read back after each pause, as a single gateway does | A read-back voids the command in hand. Every switch and every takeover would cost a cycle |
| Give the spare a heartbeat | The watchdog would never trip, and nothing else gives a pair's safe state |
| **Each command writes the heartbeat, then looks, then writes** | After the heartbeat the watchdog cannot trip, and the look shows whether it had. So reads alone keep the link sure |

A called spare reads the outputs for each scan, but only the first is a read-back. Otherwise, on a slow network, each would void the command that is on its way.
It remembers what it has seen running. The first command of a turn reads everything again, and is void only if it would start what has stopped since: a motor, or a loop's valve if all the others are safe too.
A valve of a split range comes and goes at its safe value, and must not cost a cycle.

Where a single gateway would write a safe value itself, a paired one stops the heartbeat. An output that has left the map is only reported: to write it under a permit would need a second kind of write in flight for a switch to wait for.

## A fence in the middle of a command

A command is five requests in about 2 ms. A fence used to withdraw those that had not left. In the first runs with racks, two gaps were 207 and 209 ms, with no fault in force: the line had gone home, or stood again for a restarted gateway,
between the heartbeat and the first output. Those were the only gaps over 185 ms in 81 strikes and three drills on a healthy network.

A pair's command in hand is now finished, within its own permit, and the fence waits as it does for one write in flight. The alternative was a second scan at once, which adds a step to control. A new turn or a dismissal still cuts a command short.
A single gateway keeps the old rule, since its permit is a whole lease and a slow device could hold up a takeover for that long.

## A permit that runs out in the middle of a command

A permit leaves about 20 ms for a command's requests to begin. A device that pauses for 30 ms is within its timeout, yet gets only the heartbeat, and the holder does not repeat a command that was obeyed.
We froze four racks for 32 ms, 80 times.

| Option | Times between writes over 180 ms | Longest |
|---|---|---|
| Wait for the next cycle | 38 | 202 |
| **Scan again at once, but only once a cycle** | 0 | 144 |
| Longer permits | Not tried: each millisecond adds 1.2 to every switch | |

The rescan is in the drive thread, so the simulator does not exercise it.

## A writer that freezes

Two timers are armed before each write's last look at the clock. The first signals the Modbus thread at the permit's end, and its handler disconnects the socket, so a thread that wakes before `send` sends nothing.
The second is SIGKILL 90 ms later, since TCP repeats a lost segment after about 206 ms whatever `TCP_USER_TIMEOUT` says. They cost four system calls a write. They are set by spans, and again if that took over a millisecond, since a drill bends the clocks that libc reads.
An earlier attempt (commit 2be540f5) used `TCP_RTO_MIN_US` in place of the second, which needs Linux 6.15.

We guessed that a freeze would meet a write in hand about once in 300. On a machine with no idle core it was 2 of 24 frozen writers, since answers then wait for a core. The benchmark counts them, and starts them again.

## Which address a connection comes from

Binding to the gateway's own address always would have broken plants whose devices are on a network of their own, as the guide advises: the answers would have no route. Comparing subnets needs netlink, which the systemd units forbid.
So the gateway binds its address only for a device on its own host, and otherwise the route chooses.

## The epoch and turn at the device

One Modbus request writes neighbouring registers only, so the numbers cannot ride with each write. They go first, and the device keeps them for each sender. Generated racks do not use this, so that the audit judges the protocol alone.
