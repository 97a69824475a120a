# Where the time goes

**Sixty paired lines take 14.7 cores, six times the least that they could, and that is what breaks first.** With four cores to a machine they lose cycles with no fault at all.
The machines are busy: they do not wait for each other, and the tails are mostly queues for a core. So each node must be given less to do.

All runs were on one quiet virtual machine of 32 cores (AMD EPYC), since the development machine ran at a load of 100. A "machine" is a third of the plant's 660 nodes, as processes, on loopback and one shared disk.
A cell gives the median of three runs, and in brackets the worst. *Old* is 8d373c71, and *new* is 0dea83a3, after the redesigns for 0.4.0; they ran in turn. The threads, the gap's profile and the hard cases are of e759f71d, a little later.

```sh
run="scripts/where-time-goes target/release/baton"; flags="--networks 2 --seconds 8 --rounds 1"
$run 0 steady,steady,kill,machine-power-cut,apply-plant --lines 60 $flags    # the second steady case counts
$run 4 steady,steady,burst,machine-power-cut --lines 60 $flags               # four cores to a machine
$run 0 steady,steady --lines 100 $flags
```

## Beside the limits

| 60 paired lines, all cores | Limit | New | Times the limit | Old |
|---|--:|--:|--:|--:|
| Cores | 2.5 | 14.7 (15.0) | 5.9 | 14.0 (15.1) |
| MiB | 330 | 2,457 (2,470) | 7.4 | 2,434 (2,442) |
| A saved write, median ms | 0.6 | 3.7 (3.8) | 6.2 | 3.6 (4.1) |
| ...p99 | | 7 (8) | | 7 (9) |
| Input age, median / p99 ms | | 1.2 / 3 | | 1.2 / 3 |
| A machine loses power: median gap, ms | 103 | 168 (170) | 1.6 | 167 (169) |
| ...writes, median / p99 | | 4.3 / **4,772** (4,777) | | 4.3 / 4,768 (5,049) |
| All 60 holders are killed: median gap, ms | 103 | **462** (499) | 4.5 | 436 (472) |
| ...writes, median / p99 | | 4.9 / 1,444 (1,988) | | 4.5 / 1,529 (5,915) |
| ...failed writes | | 35 (465) | | 124 (6,524) |
| An apply to all lines, s | about 9 | **46** (47) | 5 | 29 (36) |
| ...writes, median / p99 ms | | 4.6 / 584 (586) | | 12 / 832 (2,710) |
| ...needless takeovers | | 4 (6) | | 2 (16) |

The audits of these runs were clean, except that the first old run's verdict was cut off in the output that we kept. The host also withheld 1.6 cores in that run, which is the worst old one in most rows.
The machine's own lateness was 0.1 ms at the median, and 1 to 6 at p99.

**How the limits were counted.**

- *Cores and memory* are measured on a skeleton of 12 lines on a Xeon, times five. Each node is a process that does only a healthy line's traffic, encryption, signatures, HTTP and syncs.
  It has no Modbus, which takes 3.0 of Baton's cores, and handles no failures. So no whole product can quite reach it.
- *A write* needs three round trips of 0.09 ms and a sync of 0.3 ms.
- *A gap* is a cycle, a timeout of 2 ms, and 1 ms of round trips and signatures. The skeleton sent 99.9% of its commands within 1.4 ms, so no shorter timeout is of use.
- *An apply* has no true floor here. The old release spent about 2.6 s of CPU on a line, half in the nodes and half in the command. Sixty times that, on the 17 idle cores, is 9 s.

**The redesigns cost no CPU, memory or gap that these runs can show, but an apply takes 17 s longer.** Its writes are quicker meanwhile. Neither change is traced by measurement. By reading, [each line is now watched](../bugs/a-faulting-program-passes-the-first-line.md#three-ways-round-it) for 3 s while it keeps one of the twelve places, which comes to 15 s.
In six more runs, with no sampler, the new build took 15.0 (16.5) cores and the old 16.2 (16.8), which is the other way round.

## Phases

These are of the new build, over the 60 lines. The tail is from 90% to the last.

| Phase | Half | 90% | Last | Tail |
|---|--:|--:|--:|--:|
| **Start,** s from the first node's start: a line's first copy has caught up | 1.9 | 4.1 | 4.5 (4.8) | 0.4 |
| ...its first gateway takes commands | 3.2 | 5.2 | 5.8 (6.2) | 0.6 |
| ...a copy holds the line | 3.3 | 5.3 | 5.9 (6.2) | 0.6 |
| **A machine loses power,** ms from the last command: the fault | 50 | 90 | 97 | |
| ...elected, on the 17 to 20 lines that logged an election in their gap | 167 | 195 | 208 (300) | 13 |
| ...commanded again | 168 | 185 | 235 (307) | 50 |
| **All holders are killed,** ms from the last command: the fault | 50 | 90 | 99 | |
| ...elected, on the 43 to 50 lines that logged it in their gap | 278 | 483 | 733 (756) | 250 |
| ...commanded again | 462 | 678 | 827 (906) | 149 |
| **An apply,** s from the case's start: a line's first node changes over | 29.4 | 39.0 | 40.0 (41.2) | 1.0 |
| ...its last node does | 30.4 | 39.7 | 40.5 (41.8) | 0.8 |
| ...its longest gap meanwhile, ms | 138 | 216 | 389 (394) | 173 |

## Busy or waiting

Threads are counted over all nodes, on average, from the scheduler's own accounts. The rest of their time they sleep until a timer or a message.
The shares are of running time, by `perf`'s kernel stacks. About 5% more is other kernel work. A row covers its whole case, and not only the time up to the 90%; the start was not profiled.

| Case | Running | Queued for a core | Waiting for the disk | Computing, % | Sending and receiving | Waking | Disk |
|---|--:|--:|--:|--:|--:|--:|--:|
| Steady | 15.5 | 17 | 4.5 | 47 | 24 | 17 | 8 |
| A machine loses power † | 16 | 20 | 4.6 | 52 | 25 | 11 | 6 |
| All holders are killed | 15.6 | 69 | 3.7 | 44 | 32 | 13 | 5 |
| ...from the median line's fault to its first command | **28** | | | 26 | **60** | 6 | |
| An apply † | 16 | 42 | 3.3 | 48 | 24 | 16 | 7 |
| Steady, four cores to a machine | 11.8 of 12 | **546** (743) | 87 (316) | 53 | 25 | 12 | 4 |

† By the script's first form, which profiled only seconds 2 to 6 of a case, and whose counts run about a second into the next.

| Steady, by thread | Running | Queued | Disk |
|---|--:|--:|--:|
| Copies: points and clients | 4.6 | 6.0 | 0 |
| Copies: drive | 1.9 | 0.7 | 0 |
| Copies: the log's file | 1.5 | 3.7 | 3.8 |
| Gateways: Modbus | 3.0 | 1.8 | 0 |
| Gateways: drive | 2.8 | 1.8 | 0 |
| Gateways: points | 1.1 | 1.9 | 0 |
| Gateways: positions | 0.3 | 0.8 | 0.4 |

The three machines are within a tenth of each other. Even with 41% of the cores idle, a thread waits for a core as long as it runs.

## Why the last were last

- **Killed holders: the kernel was looking for dead sockets.** In the gap the nodes ran on 28 cores, and 44 to 48% of that was one function, `__udp4_lib_lookup`, with the gateways' drive threads the busiest by far.
  On loopback every node has its own address and the same ports, so over a thousand sockets share a port. Our reading is that a datagram to a dead node makes the kernel search them all, and that eight gateways a line keep asking.
  A small test agrees in kind: with 1,320 sockets on one port, a datagram to a dead address took 14.5 µs; with a port each, 7.9; to a live one, 4.5. It had one sender, and does not explain the whole size.
  So **much of this gap probably belongs to the layout on one computer.** A plant on real machines gives each node its own ports, and that was not measured.
  The last lines were either elected late (at 733 ms, in a gap of 827), or elected early and obeyed late (at 224, in 879). Their faults came at any phase of the cycle.
- **A machine's loss: the last lines also needed a new holder.** The three longest gaps of each run all had an election, at 173 to 300 ms, and ended 6 to 49 ms after it.
  The other two thirds of the lines keep their holder and still wait about 168 ms, presumably for their pairs to switch. This case is mostly waiting, to be sure of a silence.
  The slowest writes take 4.8 s in every run, which looks like a client's timeouts on the dead machine. It is not traced.
- **An apply has no tail: it is slow throughout.** A line's nodes change over within 0.9 s of each other (1.8 on the worst line), but half of the lines have not begun after 29 s, while 29% of the cores are idle. So lines wait for the command. What it does in that time was not profiled.
- **A start has little tail either.** Two lines alone are held after 1.7 s, and sixty are spread over 3 s more. We did not separate the launching of processes from their work.

## What breaks first

| Four cores to a machine | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| **No fault,** 8 s: longest gap, ms | **9,355** | **2,588** | 720 |
| ...lost cycles; needless takeovers | 859; 52 | 517; 36 | 34; 14 |
| ...a write, median / p99 ms | 1,004 / 7,698 | 1,118 / 7,566 | 98 / 1,360 |
| ...writes that failed or were never sent | 6,517 | 7,050 | 0 |
| **A burst:** longest gap, ms | 1,577 | 200, in 2 s | 197 |
| ...a write, median / p99 ms | 818 / 7,471 | 912 / 2,433 | 686 / 1,806 |
| ...writes that failed or were never sent | 465,134 | 94,275 | 315,117 |
| **A machine loses power:** gap, half / 90% / last, ms | not reached | not reached | 505 / 699 / 927 |
| ...failed writes; needless takeovers | | | 45,909; 49 |
| Audit | **G4 broken** | **G4 broken** | clean |

In runs 1 and 2 the benchmark reported a problem and ended after the burst; we did not keep its words. No promise but G4, control within 2 s, was broken. The nodes started on all cores, and were confined during the first steady case.

1. **Cores.** The plant wants 15 and has 12. Writes take 25 to 300 times as long.
2. **A wait for a core passes for a failure.** The takeovers that follow make more work, and control is lost with no fault.
3. **The disk, in some runs.** While a machine was lost, about 640 threads waited for it on average. Here all three machines share one.

**A hundred paired lines did not start.** In three runs of three, the benchmark was still waiting for the plant after 110 s, when we ended it. By proportion their nodes need 25 cores, before racks and clients. The cause is not traced.

## What to speed up first

1. **The gateways' periodic work:** 7.2 cores, nearly half. Modbus and drive threads, with the copies' drive threads, take 7.7 that no client asks for, which would fill two 4-core machines alone.
   Sending and waking are 41% of all work, so fewer datagrams and shared wake-ups should gain more than quicker code.
2. **The copies' writes:** 6.1 cores, and most of the waiting for the disk. Gather them when the machine is busy.
3. **Patience on a crowded machine,** so that overload costs time and no takeovers.
4. **The apply's first 29 s,** and the 17 s by which it has slowed.

Before any work on the killed holders' gap, give each node of the benchmark its own ports, and measure it again.
Only the gap at a machine's loss is within twice its limit. The congested network was not run.

## What failed, and wrong guesses

- **A rented virtual machine of 32 cores.** Its host withheld 29 to 72% of the cores. Sixty lines were not healthy after 60 s, and twelve took 6.3 cores, twice their share above. None of its figures is used.
- **The script's first form showed 85 threads queued in a steady plant.** It read the threads' accounts as the next case began, which took long enough to take in the killing of the holders. The true figure is 17.
- **We then blamed the sampler for the killed holders' gap,** since it started `perf` at that moment. With no sampler, the median gap was 405 (433) ms, and 407 (517) in the old build; the longest were 808 and 932.
