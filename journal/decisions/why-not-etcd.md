# Why the lease is not kept in etcd

## The problem

Leader election is a solved problem, and a plant would rather run a system that it has heard of. So
before writing a lease protocol we built the obvious alternative and measured it: three etcd 3.4
members, and a worker on each that campaigns and sends a command every 100 ms while it leads. The
harness is in `checks/peers/etcd`. These figures are from its first run, on 20 cores of a virtual machine.

| Output gap, medians of two runs of 20 / worst, ms | Default | Tuned (10 ms heartbeat, 1 s TTL) |
|---|---|---|
| The worker is killed | 1,730 and 1,683 / 2,321 | 1,079 and 1,085 / 1,448 |
| The worker and a follower | 1,885 and 2,007 / 2,499 | 918 and 984 / 1,472 |
| The worker and the Raft leader | 4,506 and 4,434 / 5,643 | 1,494 and 1,546 / 1,875 |
| The worker stalls for 3 s | 1,783 and 1,880 / 2,403 | 1,150 and 1,009 / 1,494 |

## What ruled it out

1. **The gateway cannot check an etcd lease.** It could fence on the election's revision, but that
   stops a woken holder only where a successor has already been (see [lease-timing.md](lease-timing.md)).
2. **It breaks the 2 s promise at its defaults**, in 40 of 40 trials when the machine that dies holds
   both the worker and the Raft leader, because a new leader restarts every lease's clock. Tuned, it
   keeps the promise and still loses 9 to 15 cycles. TTLs are whole seconds, so that is its floor.
3. **Leases share a log and a disk with the data.** With sensor traffic for 60 lines, the machine was
   overloaded and gaps reached 4.1 s (default) and 28.6 s (tuned), with no fault injected.
4. **Cost.** Sixty idle clusters took 3.1 cores, or 10.6 when tuned, and over 9 GiB.

## What we gave up

Years of other people's testing. That is why so much of this repository attacks the protocol: the
simulator, the model checks, the drills and the audit.
