# What a write costs

*Partly replaced by [the ordered log](the-ordered-log.md): the messages of a write.*

**Problem.** Sixty lines under the standard load took over 9 cores, against a target of 6. A profile was flat, and mostly the kernel's: the cost was
in waking threads, about 2,500 times a second for each line. Figures for 60 lines are from an otherwise idle machine with 32 cores, three alternating runs of
`baton bench --lines 60 --copies mixed --case steady`. Wake-ups are from `/proc/PID/task/*/schedstat`.

## 1. Every copy woke for everything
A write woke each peer for the query, the proposal, its own sync and the news that it was saved. Each scan and heartbeat woke every copy too.

- **Helpers.** A write goes to just enough peers for a majority, those that were quickest last time. The rest are asked after twice the usual wait, and 5 ms at least.
  Otherwise they learn of it once it is saved, and it shares their next sync.
- **A quiet port.** Scans, heartbeats, log positions and news of saved writes go to a second socket that nobody sleeps on. It is read at every wake-up, and before
  every answer to a reader, so nobody sees the delay. Only the holder is woken for a saved write. Every 25th datagram in a row wakes its recipient, so that a burst cannot fill the buffer.

| For each line, each second | Before: wake-ups, ms | After |
|---|---|---|
| Copies' point threads | 1,267, 90 | 733, 62 |
| Copies' log threads | 846, 30 | 560, 21 |
| Gateways' point threads | 236, 15 | 62, 7 |
| **The plant, cores** | **9.35** (9.23 to 9.75) | **6.58** (6.48 to 6.73) |
| Saved write, p99, ms | 5.4 to 5.5 | 4.3 to 4.9 |

The price is a fourth port, and that a lost message now costs a write one wait, where another copy's answer used to hide it.
Dropping the query would save more, and is rejected in [The order of updates](the-order-of-updates.md).

## 2. What did not help, or hardly
- **Growing the log in steps of zeros,** so that a sync has no length to write. A save cost four wake-ups and 146 µs with it and without. This ext4 has no journal, and
  writes the inode for its timestamp anyway. It was taken out; on a journalled disk it deserves another try.
- **Sending acknowledgements from the thread that synced.** On three lines the point threads' wake-ups fell by about 200 a second each line, yet the plant went only from
  6.81 cores (6.50 to 7.53) to 6.55 (6.44 to 6.65), which is within the noise. My guess of 0.55 cores had priced every wake-up alike. In the same comparison the peak *fell*,
  from 30,400 single writes a second to 27,100, and from 961,000 points a second in batches to 853,000. It also spans the removal above and the shedding below,
  so which of the three is to blame was not known. Section 5 comes back to it.

## 3. Overload waited where nobody counted
The replica refuses a write when too many are in flight. It hardly ever did, because the thread that parses requests is the bottleneck and the excess lay in sockets.
Now, as in CoDel, a request that has waited 50 ms is refused unparsed, once such requests have kept coming for 200 ms. So a single stall refuses nothing.

| 24,000 batches of 100 a second offered to one copy, on 4,000 connections; one run on a busy machine | Saved | p50, p99 ms | Refused | p50, p99 ms |
|---|---|---|---|---|
| Before | 4,081 a second | 923, 1,089 | none | |
| After | 3,365 | 148, 317 | 19,979 | 106, 188 |

That came from a bare client written for the purpose. `baton bench --case overload` still shows few refusals and waits of 600 ms, while the copies saw requests wait under 100:
its own client seems to give out first.

## 4. What was left was flat, and cold
The plant now took 6.3 cores, or 105 ms of each second for each line. From `perf record -g` on all sixty lines:

| Threads of one line | Wake-ups a second | ms | Where it goes |
|---|---|---|---|
| Copies' point threads | 601 | 55 | 54% outside the kernel, `sendto` 17%, `epoll_wait` 8% |
| Copies' log threads | 565 | 22 | `fdatasync` 50%. A save is four wake-ups: the job, the data, the inode, the flush |
| Gateways' drive threads | 104 | 12 | |
| Copies' drive threads | 91 | 8 | |
| Gateways' point threads | 64 | 7 | |

So a write is about 2.8 saves and over 20 wake-ups. No function of ours had 4% of a point thread. I had expected the kernel to be most of it, and it was the smaller half:
a thread that has slept finds its caches cold, and pays for each line of code that it passes through. So the cure was to pass through less.

- **Less on every path.** The replica's loop is a task of its own, where a datagram used to poll the listener, the signals and the watchdog too. Its timer is set only when the one that runs
  will not do. A request passes two fewer layers of middleware. A name is found by a hash first, a version is spelled in one piece, and a message is encoded without growing its buffer.
  Each was 1 to 4% of the profile. They were not timed apart.
- **Optimising across crates,** with one code unit for each. The price is the build.

| Release profile, sixty lines | Cores | Against the plain profile | Build, s |
|---|---|---|---|
| **Thin LTO** | 5.48, 6.53 | 5.89, 6.81 | 194, against 104 |
| Thin LTO, optimised for size | 6.45, 7.22 | the same two | 154 |
| Full LTO, on the earlier code | 5.74 | 6.32 | 326 |

The second figures are from a minute in which the host took cores away. I had guessed that smaller code would win when caches are cold, and it lost by more than a tenth.

## 5. Acknowledging from the syncing thread does pay
Section 2 left it under suspicion. With a switch in one binary, taking turns:

| | With it | Without |
|---|---|---|
| Point threads' wake-ups, each line and second | 594, 589 | 739, 732 |
| The plant, cores | 5.48, 6.53 | 5.86, 6.71 |
| Single writes a second | 29,270, 29,634, 27,049 | 26,438, 26,635, 27,148 |

It stays. Whatever lowered the peak that day, this did not.

## 6. Half a core that we turned down
A fifth of the point threads' wake-ups were not for work: the thread had been pushed aside by the one that it had just woken. A thread under `SCHED_BATCH` pushes nobody aside, needs no privilege,
and could never interrupt a drive thread. It looked free. `chrt --batch --pid 0 TID` tries it on a running node.

| Under `SCHED_BATCH` | The plant, cores (plain profile) | Single writes a second | Saved write beside two busy loops on two cores: p50, p99 ms |
|---|---|---|---|
| **Nothing** | 6.54, 6.17, 5.89 | 30,662, 30,446, 34,798 | 1.4, 9.4; 1.5, 8.5 |
| Point threads | 6.09, 6.09, 5.48 | 29,931, 32,433, 29,109 | 3.6, 15; 3.0, 21 |
| And log threads | 5.79, 5.79, 5.86 | 28,416, 30,695, 30,079 | **12, 26; 12, 31** |

With thin LTO it gave 5.13, 4.65 and 5.56 cores against 5.85, 5.40 and 5.81, the only way we found to get under 5. But on a box whose cores are busy with other work, each hop of a write
then waits for the end of somebody's turn, and a write takes eight times as long. Small shared boxes are where Baton runs, so it was not built in. Two cores that were merely half full had shown no harm.
The last column is from a smaller machine, with two lines.

## 7. More that did not help
- **Cheaper syncs.** 240 processes, each saving 100 bytes 33 times a second, took 94 µs of CPU a save by appending, 88 by overwriting, and 76 with `O_DIRECT`. All slept three times.
  The best would save under 3% of the plant, and would rewrite sectors that hold saved writes.
- **Huge pages for the heap** (`glibc.malloc.hugetlb=1`): 6.23 cores and 240 MiB more, in one run between others of 5.48 and 6.53.
- **Merging the query into the proposal,** thought through again and not built. It would save perhaps three wake-ups of the twenty. A stamp that proves too low must be replaced,
  and a helper that has fallen silent may hold the first one and later write it back. To rule that out takes a consensus for each write.
- **Not waking the holder for points that no block reads.** Most of the benchmark's writes are such points, and a plant's need not be.

## 8. Memory that nobody held
The plant had grown from 1,060 MiB to 1,345. `heaptrack` found 2.4 MB in use in a copy whose heap was 4.0. The rest had been freed, and the allocator kept it. Giving it back once, at the end of a start,
gained 50 MiB: most of the garbage came later, from the first client to read every written point. Now the point thread calls `malloc_trim` every 5 s, and the plant takes 1,075 MiB.

That takes each of the allocator's locks for a moment, the drive thread's among them. If the point thread loses its core just then, a drive thread that needs that lock waits, whatever its priority.
No cycle was late in the runs below, but they are short.

## Where it stands
Before is `29f89d9`, and after is that with the changes that end at `7927fe1`. They and etcd 3.4 took turns, three times.

| | Target | Before | After | etcd |
|---|---|---|---|---|
| The plant, cores | 6 | 7.59, 6.04, 6.25 | 5.85, 5.40, 5.81 | |
| The plant, MiB | | 1,346, 1,345, 1,345 | 1,074, 1,073, 1,077 | |
| Saved write, p99, ms | 10 | 50, 4.2, 4.3 | 4.4, 3.8, 4.5 | |
| Setpoint to actuator, p99, ms | 150 | 98, 99, 96 | 100, 98, 99 | |
| One line, 50 writes a second: p50, ms | etcd's | 1.76, 1.37, 1.71 | 1.61, 1.28, 1.72 | 1.87, 1.92, 2.15 |
| ...p99 | etcd's | 2.54, 2.02, 2.44 | 2.28, 2.32, 2.64 | 2.51, 2.73, 2.95 |
| Single writes a second, 64 clients | twice etcd | 28,590, 29,309, 26,137 | 33,652, 36,633, 32,122 | 15,705, 14,484, 14,336 |

Every audit was clean and every cycle on time, in the peaks too. The host took cores away during the first run before. The 6 cores are met with little to spare: such a minute still costs more.

At the same rate we were about as quick as etcd all along. We had compared our 50 writes a second with its 200, and it too is slower when it sleeps more. Its clients here go straight to its leader, and
are timed from the send; ours go to any copy, and are timed from when the write was due. Through any member it took 2.1 to 2.6 ms.
Its peaks lasted 5 s, as ours do. On another day, over 15 s, it reached 17,271, and against that our worst run would be 1.9 times.
