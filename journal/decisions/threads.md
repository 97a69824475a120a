# Threads: what may block, and what may not

## The problem
A holder that stalls is fenced, so a stall is safe. It still costs a takeover, and a stalled voter costs the line its spare.
Most things that a copy does can block: a sync, a line on standard error, a client that asks for the whole catalog. And 420 of these
processes must share one machine, where waking a thread costs more than most of the work that it wakes for.

## The choice
One *drive thread* owns the lease socket and the driver, and does nothing else. It sleeps in `ppoll`. Everything that can be slow is elsewhere:
the replica and HTTP on a single-threaded Tokio runtime, and one thread each for the ceiling file, the point log and standard error.
A pool of workers was not tried: it would let a large read run in front of a renewal, and gives a process this small nothing.

The drive thread takes no lock, because a thread that holds one can be descheduled. That has a few consequences:
- The queues are wait-free rings, with an eventfd as the doorbell. The ceiling travels in an atomic word.
- It writes no diagnostics. Its events go through the ring, and the point thread prints them.
- It wakes no task. The answer to an operator's order goes back as a closure, which the point thread runs.
- It is never asked for its status. It posts a view each time it goes to sleep, so a stuck drive thread shows as an old view, and
  `status` says so instead of hanging.

The exception is the allocator, whose locks are held only for computation, and for a moment every 5 s to [give back free pages](what-a-write-costs.md).

When a ring is full, the sender keeps a backlog in which setpoints are merged. The first draft stopped the node instead. That was
wrong: a burst of actions during a 3 s stall of the drive thread would have let a client kill a copy.

A gateway's drive thread does write to a disk, because its log must come before the move.

## Wake-ups
One full line of 3 copies and 4 gateways, 50 writes a second, 15 s, from `/proc/PID/task/*/schedstat`. It is one run of the
test profile on a machine busy with builds, so trust the counts more than the times. Each row sums the nodes of its kind.

| Thread | Wake-ups a second | CPU, ms a second |
|---|---|---|
| copies: drive | 47 | 5 |
| the same, if each new setpoint wakes it | 200 | 9 |
| copies: point thread | 745 | 58 |
| copies: point log | 615 | 24 |
| gateways: drive | 83 | 13 |
| gateways: point thread | 162 | 13 |

A setpoint matters only to the next cycle, whose scan wakes the drive thread anyway, so it is queued without ringing. The rest of the
cost lies mostly in saving writes, which is where to look next. A copy's proportional memory was 4.1 MB, and a gateway's 2.8 MB.

## A bug: Tokio's timers under a clock that steps back
The point thread first slept with `tokio::time::sleep`, which seemed safe since it ends in a relative `epoll` timeout. With a preloaded library
that stepped the monotonic clocks back by 20 s, the thread used 4,011 ms of CPU in 4 s, and every handover failed as "stalled":
the timer wheel takes any deadline behind the latest time that it has seen as already due. It now sleeps on a relative `timerfd`,
and the same run takes 19 ms and hands over. A real kernel never steps that clock back, but the nodes should not need to believe it.

## When a gateway cannot write its log
| Option | Trouble |
|---|---|
| Go on without the log | The record that proves the promises has a hole, and nobody can tell what moved |
| Skip the move | The machine believes that it has moved, and would report a dose as done |
| Exit | Right, but it needs a supervisor to come back, and the sensors go dark meanwhile |
| **End this life inside the process** | Chosen |

The outputs go to their safe state, and the machine is thrown away with its unsent answers. When a `start` record can be written again, a new one begins with a new
boot id and its lease of silence. The protocol sees an ordinary restart, so there is no new case to prove.

## No identity file
A data directory was going to hold a file that names its owner, which left the question of what to make of the other files when that one is
corrupt. Instead each file names its owner under its own checksum. A damaged file is lost, a stranger's stops the start, and there is no third case.
