# What a write costs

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
  so which of the three is to blame is not known.

## 3. Overload waited where nobody counted
The replica refuses a write when too many are in flight. It hardly ever did, because the thread that parses requests is the bottleneck and the excess lay in sockets.
Now, as in CoDel, a request that has waited 50 ms is refused unparsed, once such requests have kept coming for 200 ms. So a single stall refuses nothing.

| 24,000 batches of 100 a second offered to one copy, on 4,000 connections; one run on a busy machine | Saved | p50, p99 ms | Refused | p50, p99 ms |
|---|---|---|---|---|
| Before | 4,081 a second | 923, 1,089 | none | |
| After | 3,365 | 148, 317 | 19,979 | 106, 188 |

That came from a bare client written for the purpose. `baton bench --case overload` still shows few refusals and waits of 600 ms, while the copies saw requests wait under 100:
its own client seems to give out first.

## Where it stands
| | Target | Measured |
|---|---|---|
| The plant, standard load | 6 cores | 6.55: missed by a tenth |
| Saved write, p99 | 10 ms | 4.7 to 4.9 |
| Single writes, 64 clients | 45,000 a second | 23,100 to 28,900: missed |
| In batches | 540,000 points a second | 835,000 to 908,000 |
| Convergence after a burst | 1 s | 7 to 57 ms |
| One line of 500,000 points, one run | | 0.12 cores, 56 MiB; an empty copy caught up in 157 ms |

The single writes are a closed loop, so they measure latency: 64 clients at 2 ms each. What is left of the cost is HTTP, four wake-ups inside each sync, and cold caches.
