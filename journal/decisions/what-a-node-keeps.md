# What a node keeps

**The choice: a gateway keeps only its own part of the line, a copy's tables for each point are narrower, and ordinary traffic stands in for pings at the ports that it crosses.**
A copy and a gateway are each 0.6 MiB smaller. **The aims for memory, CPU, datagrams and switches are all still missed by far.**

**The problem.** Sixty lines took 1,830 MiB in 480 processes, where 0.1.0 took 1,593 and the aim was 700. A line sent 1,600 datagrams a second, against an aim of 800.

All figures are of `dev` builds and one line of four copies, on 32 cores with a load average of 230 to 400. Old and new ran at the same moment, each in a network of its own, and were sampled 20 s after their start.

## Memory

| Private KiB of each process under the standard load; three runs | Before | After |
|---|---|---|
| Gateway | 2,850; 2,852; 2,851 | 2,256; 2,274; 2,255 |
| Copy | 5,805; 5,863; 5,811 | 5,176; 5,276; 5,218 |
| Gateway, paired on two networks | 3,556; 3,688; 3,541 | 2,860; 2,896; 2,867 |
| Copy, the same | 6,292; 6,364; 6,304 | 5,543; 5,704; 5,598 |

For 60 plain lines that comes to 280 MiB less, or about 1,550. That is arithmetic: neither 60 lines nor a `release` build was run.

The changes were built together, so each one's own gain is from `heaptrack`, by the place that allocates.

| Live heap, kB | Before | After |
|---|---|---|
| Gateway: the catalog has only its own sensors | 230 | 15 |
| Gateway: a `Readout` of where latches and dates lie, in place of its compiled section | 182 | under 5 |
| Gateway: no motors, programs or others' loops | 194 | 95 |
| Gateway: a blank state is made when it is needed | 42 | 0 |
| Each node: the line's text is kept once. On a paired line | 141 | 70, by subtraction |
| Copy: a register's cell takes 16 bytes, not 40 | 310 | 124 |
| Copy: points lead to registers by runs | 155 | under 20 |
| Copy: a section's signals do not repeat its settings | 152 | 72 |
| Copy: each point's newest date takes 8 bytes | 131 | 65 |
| Copy: a queue's ring is bounded in bytes | 67 | 32 |
| Leader: numbers only for the registers written in its view | 372 | 62, and 64 bytes for each of those |

The last costs a half more than before on a line whose every point is written. The price of the first three is that a gateway's `Line` is no longer whole:
whatever needs all of it must be worked out in `Node::load`, or while a revision is prepared. The simulator's gateways keep whole lines, so only tests of real processes would notice a slip.

## Datagrams

A message of the point plane says whether its sender has heard us at the same port in the last 350 ms. Its arrival then proves that port both ways. Both times err early, so a blocked port is found no later.
It is another variant of the payload and adds no byte. Trials of full size go on.

| A second, with no clients; one run | Before | After |
|---|---|---|
| Plain: datagrams; ms of CPU | 1,072; 76 | 1,009; 74 |
| Paired on two networks | 3,379; 158 | 3,253; 159 |

No wake-up is saved, since these pings woke nobody, and **no gain in CPU shows above the noise.** Under the standard load a plain line took 179, 181 and 190 ms before, and 174, 174 and 177 after.
A paired one took 255, 278 and 301 before, and **262, 289 and 311 after.** Builds that differed only in their start were up to 12% apart in the same runs, so neither is a finding.

## What did not help

The first four are in the history, each followed by the commit that takes it out.

- **Cloning the parsed line into a fresh heap.** A gateway's first heap had 790 KiB resident for about half as much in use, and I blamed the line's small strings. The two heaps then had 808.
  The cause is glibc's cache of each thread's freed blocks. Without it a gateway has 230 KiB less and a copy none, but only the environment can turn it off.
- **Loading the node on a thread that ends,** to empty that cache. A gateway grew by 570 KiB, as in [an earlier try](what-an-idle-line-costs.md). With a fixed threshold for trimming it was still 120 KiB larger.
- **Giving back the stack that the start had used:** 32 KiB in a gateway and 52 in a copy, which is not worth an unsafe call.
- **Comparing Modbus words 32 at a time.** The thread took 25, 27, 27 and 26 ms before, and 25, 28, 28 and 27 after. The runs above include it.
- **One arena:** 90 KiB in a gateway, and 30 in a copy.

## What was not built

The profile of the drive threads is still flat: switching and waking take about half of the kernel's share, and no function of ours has 1% of the whole. These gains are estimates.

- **Pings that wake nobody at any port.** Two sockets can share a port, with a filter that steers by a bit of the header. It would spare 60 of 1,700 wake-ups, or 170 of 2,400 with pairs, and add a socket to read.
  The lease plane could not use it, since its timeouts come from those round trips.
- **One-way heartbeats.** Each direction needs its own, so between a copy and a gateway they are as many as pings and pongs.
- **Beacons that wake no standby, and a spare that scans less.** The detector goes by when they arrive, and the spare is one of its witnesses. This is where a pair's cost lies, and it needs sweeps of its own.
- **Reports to the gateways half as often:** 80 datagrams a second. It would double the age of an image that can pass for a copy's disk.

## What is left

A copy's heap is 3.1 MB: sensors 0.47, sections 0.6, the line 0.45, and registers' names, cells, writers and shown values 0.6. A gateway's is 0.65.
Relocated tables take 0.4 MiB in each process of a `release` build, and only a smaller program for nodes would cut that without giving up random addresses.
