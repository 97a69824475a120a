# A new writer reads first

## The problem

On a starved host, [a rack once took a replaced writer's write after the new one's](sixty-paired-lines.md#where-that-leaves-it). That run's records were not kept, so we cannot say which way it went.
We listed every way instead. The promise assumed that no write lands after its timeout. That is weak comfort, since **a device that overruns its timeout is just what causes a switch.**

## Every way that we found

| Where the write waits | Was the assumption broken? | Now |
|---|---|---|
| In a device that has stalled. It wakes to a request on each connection, and takes the new writer's first | Yes | A turn begins with a read. A device that serves in turn has taken the old write before it can have the new writer's second request |
| In the gateway, between its look at the clock and `send` | **No.** The timer reset the connection at the permit's end, so a write could leave with none of its timeout left | The timer is a timeout earlier. Its handler asks TCP whether the write has left, and spares the connection if so |
| In a device or bridge whose connection breaks early, or that garbles its answer | **No.** The gateway said at once that nothing was in flight, which ends a permit early | Such a write is in flight for its whole timeout |
| In the kernel of a frozen gateway, having been lost once | Yes, by our own kernel. The kill came 90 ms after the permit, which is after TCP's repeat at 206 ms once a permit exceeds 116 | The kill counts from the write: 150 ms, or the permit's end if that is later |
| In one thread of a device, while another serves the new writer. Or in a paused machine, or the network | Yes | A limit. Both gateways see what they would if it had been lost. Only `turn` helps |
| Nowhere: the log's times mislead | | Ruled out by reading. A rack stamps and logs each write under the lock under which it carries it out |

The first four each have a test that failed first, in `crates/devices/tests/field/paired.rs` and `crates/os/tests/tripwire.rs`.
A timeout of over 100 ms still leaves some of the fourth, since a live gateway must be given time to time out by itself.

Our guess for the original run is the fifth. The rack had a thread for each connection, and a withheld core can stop a sender, its timers and the thread that it has just woken.

## With real starvation

We later tried that guess on a rack with a thread for each connection, which noted when its kernel had received each write. For 160 s, threads were put in the idle class beside a busy loop, for 0.3 to 1 s at a time, on a host with a load of over 100.

| Starved | Changes of writer | Writes that arrived after the new writer's | That were carried out after it |
|---|--:|--:|--:|
| The writer, or only its Modbus thread | 5 | 0 | 0 |
| Half of the rack's threads | 15 | 0 | **7** |

Those seven had arrived in order, and then waited in the rack for 49 to 112 ms. So the fifth way is real, and the gateway had done all that it could: it had reset the connection, and what has arrived can still be read.
Five changes say little of the gateway. An earlier run, with SIGSTOP aimed at the write, had 29 and no late write.

## The rack hid the first

It dropped a write whose connection had been reset, as small TCP stacks do. Linux does not: what has arrived can still be read. So the rack was kinder than many devices, and the earlier change only made it kinder.
It now carries out whatever has arrived. It also serves its connections in one loop, which is what the guide asks of a device, so it can no longer show the fifth way. The audit is unchanged.

We switched four pairs to and fro for 150 s, and stopped each rack for 42 to 75 ms with SIGSTOP around the switch.

| Gateways | Rack | Stalls | Changes of writer at the racks | That the audit refused |
|---|---|---|--:|--:|
| before | before | at random | 678 | 0 |
| before | now | aimed | 602 | **20** |
| now | now | aimed | 588 | 0 |

One late write makes two such changes. The new writer's outputs have always followed a read, so at a device that serves in turn, only its heartbeat can have been overtaken.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Wait longer after a write that timed out | Any margin can be overrun, and each costs every such switch a cycle |
| Move the look at the outputs ahead of the heartbeat | It saves a request, but the watchdog could trip unseen between them, and the look might miss the old write |
| Give generated racks `turn` | It would prove nothing of ordinary devices |
| **Read one register first** | One round trip more in the first command of a turn or an epoch |

## What is left

The list missed the queues below the socket, and the kill now comes at 150 ms whatever the permit: see [a host holds no write](a-host-holds-no-write.md).

A writer that is replaced while it gives a removed output its safe value went on trying, with no permit. [That could meet a successor's command, and now takes a permit too](../bugs/a-second-reading-of-halts-pairs-and-limits.md).
