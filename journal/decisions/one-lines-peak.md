# One line's peak

**The choice: a batch of up to about 150 points goes in its entry, a busy link no longer passes for a lossy one, small writes go round the router, and 4,096 connections may wait to be accepted.**
Batches gain a third. Single writes gain nothing that shows. **Both aims are missed:** three times etcd's single writes, and four times the batches of 0.1.0.

**The problem.** At [the peak](what-the-log-costs.md#the-peak) each copy's point thread fills a core. Samples with call stacks, of three copies under `baton bench`, on a loaded machine:

| % of the copies' CPU, before | Single writes | Batches of 100 |
|---|---|---|
| HTTP, with its handlers and TCP | 29 | 25 |
| The replica: the log, applying, telling control | 16 | 28 |
| Sending and receiving datagrams | 14 | 12 |
| Sleeping and waking, the rest of a turn | 17 | 12 |
| The log's thread | 18 | 14 |
| The drive thread | 6 | 9 |

No function of ours had 1% of single writes, or 4% of batches.

## What each change gained

A quiet machine of 32 cores; `dev` without debug assertions; three alternating runs. The client is one thread that replays prepared requests from 64 connections for 1 s, and checks that each answer says "saved".
Points are drawn by Zipf's law. The host took processor time away during the third run of each later row.

| Saved a second (µs of CPU for each) | Single writes | Batches of 100 |
|---|---|---|
| Before | 22,112 (148); 32,205 (111); 25,076 (139) | 6,212 (496); 6,578 (436); 5,193 (562) |
| Fewer searches and allocations, and joint answers | 30,015 (117); 31,699 (114); 23,383 (152) | 6,078 (390); 6,746 (448); 5,331 (536) |
| **And batches in their entries, and no router** | 25,943 (134); 26,882 (131); 21,127 (156) | 9,573 (344); 8,116 (368); 7,829 (396) |
| Not kept: also no entry repeated unasked, and no wait for a copy that lags | 31,837 (110); 31,863 (115); 24,064 (145) | 9,359 (325); 8,266 (368); 7,449 (409) |

| Other traffic, saved a second | Before | After |
|---|---|---|
| Batches of 100, all at one copy | 4,147; 4,671; 3,310 | 9,089; 7,662; 5,555 |
| Batches of 1,000, which go ahead as before | 874; 946; 672 | 1,019; 866; 717 |
| `baton bench`, `peak-single`, 2 s, clean audits | 19,766; 21,661; 18,164 | 20,823; 23,591; 13,205 |
| `peak-batch` | 6,317; 7,100; 4,209 | 7,739; 8,422; 5,782 |

- **Searches.** Every section looked every written point up, though most are in none. A bit for each point took the drive thread from 9% of the samples to 3%. That thread does not bound the peak.
- **Batches in their entries.** A batch used to go ahead, be acknowledged, be proposed, and be fetched by the last copy. Now a message may have three datagrams if it begins with a batch.
  It still goes ahead on a lossy, narrow or queued network, and once it is overdue. Batches of 250 gained as much when they went whole too (3,023 to 4,075, medians). The limit is lower so that any two share a message,
  and because the fault tests of the other way use batches of 200 and 300 points. To raise it, first give those tests larger ones as well.
- **The router.** What lay between hyper and the handler's own work fell from about 8% of the samples to about 5%, under two different clients. The rates do not show it: they are lower than in the row above, and within the spread of the first.

## A busy link passed for a lossy one

The first build gained almost nothing, and its profile still showed batches going ahead. A copy that reads two questions in one turn answers only the last, and the asker took the other for lost, for ten seconds.
An answer now says how many it stands for. The timed builds said only whether that was more than one, which took no extra byte, but hid a real loss among questions that are read together.

## An overload

| Three times the peak of batches | Saved, % of the peak | A refusal's p99, ms |
|---|---|---|
| Before, the light client | 91, 86, 88 | 6, 13, 6 |
| Before, `baton bench` | 92, 68, 73 | 18, 39, 23 |
| With the higher peak, the light client | 4, 5, 6 | 2,095; 2,013; 2,046 |
| With the higher peak, `baton bench` | 55, 73, 50 | 200; 131; 1,055 |
| **And the longer queue,** the light client, on a loaded machine | 76, 68, 75, 60, 81, 79 | 117; 86; 72; 452; 113; 165 |

On a loaded machine the first row's client saw a p99 of 13 ms where the benchmark saw 2 to 3 s, so the collapses that had been seen there probably began in the benchmark's own clients. But a higher peak makes a larger overload, and that met a limit of ours:
only 128 connections could wait to be accepted, and a client that finds the queue full tries again after a second. The light client connects on its one thread, and its copies stood idle, which fits that; the kernel's count of drops was not read. The queue now holds 4,096.

**The aim of four fifths within 50 ms has not been seen met at the higher peak.** The last row has not been run on a quiet machine: its client shared its cores, and no point thread was over 88% busy.
The share falls by arithmetic too, since a batch has become cheaper and a refusal hardly has. At 15,000 offered a second, an earlier build saved 83% of its peak with a p99 of 8 ms.

## What was not built

- **HTTP on more threads while the point thread is full.** HTTP is 38% of that thread, so the most to gain is 1.6 times, and the aim needs over 2. It would also part two steps that must be in order:
  a write is forwarded only after its connection has been seen open. A stalled HTTP thread would let an abandoned write through.
- **A denser encoding.** Registers as differences would just fit 100 points in a datagram, and not 105, and would change what disks hold.
- **One system call for a run of datagrams.** Sending is 9% of the samples for batches, most of it at the leader, which bounds them. It is the next thing to try.

The rest is spread thin: a batch is parsed, checked, written to `changes.log` and answered point by point, and each copy puts each point in five tables.
