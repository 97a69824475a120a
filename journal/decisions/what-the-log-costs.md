# What the log costs

**The choice: free entries once every copy has them, keep the inode out of each sync, and refuse a flood of batches by how many writes are under way.**
The threads and the messages of a write stay as they were. That bounds the memory, and **misses the aims for memory, CPU and the peak.**

**The problem.** With [the log](the-ordered-log.md), 60 lines took 9.2 cores, where 0.1.0 took 9.5 and the aim was 0.4 times that. Memory had risen from 1,592 MiB to 2,191, against an aim of 700, and nobody had seen it level off.

## Memory

It was no leak, but a bound in the wrong unit. A copy kept old entries until their *encoded* size passed that of its state and 256 kB more. A single write encodes to 60 bytes, and takes 400 in memory.
So a copy grew by 20 kB a second for over three minutes. The published figure was of the first minute.

| Private memory of each of three copies, MiB; `dev` profile, one run | At the start | 1 minute | 3 | 8 | 9½ |
|---|---|---|---|---|---|
| Before | 6.7 | 8.1 | 10.4 | 11.4 | 11.6 |
| After | 5.4 | 5.6 | 5.6 | 5.7 | 6.1 |

- **Entries** now go two seconds after every copy has applied them, and our own disk has been given them. That ended the growth. While a copy is dead the old bound applies, so that it can come back without a snapshot: about 4 MiB more in each of the others.
- **Tables with a row for each written point** gave the 1.3 MiB at the start. In kB, by `heaptrack`: registers' names, 525 to 194; shown and told versions, 543 to 182; last writers, 363 to 131; the blocks that take each point, 284 to 55;
  and names that a request for the catalog left behind, 452 to 53.

The last step in the table came while the machine was badly overloaded, and was not traced. No longer run has been made.

**Why 700 MiB is out of reach this way.** That is 1.5 MiB for each of 480 processes. A gateway has 2.3, of which 1.2 is heap, and most of the rest is relocated tables and stacks. A copy has 5.2, with a heap of 3.7 in which nothing is over 0.5:
sensors, the state's cells, every gateway's blocks, the catalog. It would take one read-only image of the line, mapped by all its nodes, and a gateway that is a smaller program.

## CPU under the standard load

A line wakes its point threads 825 times a second and its log threads 660 times, for 50 writes and 10 reads. Of a copy's time, syncs take 14%, HTTP with its handlers 11%, sending 9%, the roles' look at their work 9%,
sleeping 7% and receiving 7%. No function of ours has 1%.

Five release builds ran at the same time, six lines each, on 32 virtual cores. In the second run the host took three cores away. Each row adds to the one above.

| CPU, ms for each line and second | Run 1 | 2 | 3 | Copies' private MiB for each line, after 20 s |
|---|---|---|---|---|
| 0.1.0 | 200 | 327 | 210 | 18.6 |
| Before | 212 | 360 | 240 | 27.2 |
| Less memory | 210 | 368 | 233 | 20.9 |
| No inode in a sync | 213 | 360 | 228 | 21.0 |
| Less for each point, entry and turn | 204 | 360 | 227 | 21.0 |

That is 4% or 5% in all, and none in the disturbed run. The counts of wake-ups, datagrams and syncs did not change.

## A sync

Each save asked for its file's times, to see that it was still in place. Since Linux 6.13 that gives the next write a new time, so its sync writes the inode too. So does a write into a hole, and the file's spare room was one.
[Writing zeros had been tried](what-a-write-costs.md), and had gained nothing, because either cause is enough.

| 500 appends and syncs in a row: median, µs | 1 kB each | 12 kB |
|---|---|---|
| Before | 281 | 284 |
| Times are not asked for | 161 | 299 |
| Real zeros | 227 | 210 |
| **Both** | 118 | 173 |

At 50 writes a second the time changes anyway, so this helps only a busy line. The file system had no journal. The price is that each byte of the log is written twice.

## The peak

| One line, 64 clients, a second; three runs of 2 s | Single writes | Batches of 100 |
|---|---|---|
| etcd 3.4, one run of 5 s | 15,173 | 866 |
| 0.1.0 | 14,814; 17,139; 16,664 | 5,709; 5,984; 7,335 |
| Before | 16,320; 18,656; 18,919 | 3,391; 4,033; 4,644 |
| Less memory, and no inode in a sync | 7,369; 18,338; 16,759 | 2,234; 5,016; 4,529 |
| And less for each point, entry and turn | 5,864; 17,237; 17,398 | 1,656; 5,704; 5,359 |

The low figures of the first run came one after the other, with the copies half idle. We suspect the host's disk, and do not know.

**My wrong guess** was that the peak waits for syncs. Halving them gained nothing: the copies use a core each. About half of a point thread goes on HTTP, a third of that in the kernel, and half on the log, which every copy must apply.
The clients took two or three of 32 cores, so they are not the limit.

For batches, names are no longer allocated one by one, JSON is parsed without tracking its path, the catalog finds an id with no search, and a point that can be no halt or order skips those checks. They were not timed apart.

## What was not built

- **Fewer wake-ups for five copies,** by posting the commit to its client's copy quietly. It would spare one wake-up in ten on some lines: under 1%, by estimate.
- **A follower that syncs on its point thread,** as the skeleton does. A hung disk would then stop its commits and its stops.
- **HTTP on threads of its own.** It could double the peak, but adds two wake-ups to every ordinary request.
- **Batches that go straight into the log.** A batch of 100 is a little too long for a datagram, so it travels as a recipe does: ahead of its entry, eight pieces at a time, and the last copy must fetch it.
  On a quick network it could go in its entry, in two fragments. That is the next thing to try for batches.

## An overload

A change was refused only once changes had lain in their sockets for 50 ms. But a batch is read quickly, and then waits in the log. So a flood of them was let in, and nearly all timed out.

Now a copy counts its writes under way. Once 128 batches in a row have met 64 others, it takes only 20 at once, and refuses the rest unparsed. Short requests, such as a stop, are not refused by this rule.
A flood also brings connections, and each doubling of the kernel's table of files stopped a thread for 31 to 36 ms. Copies and the benchmark's clients now make that room at their start. These last two changes were not timed apart.

| Three times the peak; three runs, side by side, at a load average of 110 to 200 | Saved, % of the peak | A refusal's median, ms | p99 |
|---|---|---|---|
| Before | 1, 4, 12 | 1,465; 180; 132 | 2,506; 1,994; 1,964 |
| 64 at once | 3 | 312 | 2,202 |
| **20 at once, and room for files** | 5, 61, 118 | 162; 15; 13 | 2,289; 143; 74 |

On the quiet machine, 64 at once saved 26% to 64% of the peak, with a p99 of 505 to 681 ms. **The last row has not been run there, and has not been seen to meet the aim of 50 ms.**
Two later runs of it saved 59% and 21%, with a p99 of 323 and 1,989 ms. So a line whose host is starved can still collapse.

These gained nothing beyond the noise, in two runs each on the loaded machine, and were taken out:

| Tried | With it | Without |
|---|---|---|
| Only 24 large requests travel at once: saved a second in an overload | 480, 429 | 504, 704 |
| A batch goes ahead to every copy: peak | 621, 605 | 586, 737 |
| Four times as many pieces on their way: peak | 600, 724 | the same |
| Both of those | 536, 795 | the same |
| No entry is repeated unasked: µs of CPU for a single write | 178, 179 | 180, 181 |

Sending ahead to every copy did have the better overloads, with a p99 of 132 and 211 ms, and deserves a run on a quiet machine.
