# Sixty paired lines on one computer

## The problem

[Eighteen paired lines met their aims, and sixty did not](measuring-the-log-and-pairs.md#pairs). Nobody knew whether the fault was Baton's or the benchmark's.
We ran `baton bench --paired --networks 2 --lines 60` under `perf record -a` on a 32-core virtual machine, and printed the busy cores in each 100 ms around a fault, with their symbols, and when each long gap began.
There were four batches of six short runs, so **each figure is of one run,** and changes that shared a batch are told apart only by when their gaps began.

## What it was

| Cause | Whose | Evidence | Change | Effect |
|---|---|---|---|---|
| A "power cut" only silenced a node, so datagrams to it were still refused. Linux then tries every socket with that port, and every node has the same ports | The benchmark's | `__udp4_lib_lookup` took 11.3 cores | Its addresses are unreachable too | Gaps over 200 ms at the cut: 44 of 60, then 0 |
| Each gateway parsed all 60 lines' files as it started, and its own twice | Baton's | With three lines that was 27% of a start already | It parses only files that name one of its addresses | With the next: gaps over 200 ms at the reboot, 9 of 60, then 0 of 120 |
| A machine's 220 nodes started at once, on the other machines' cores | The benchmark's | All 32 were busy for over 2 s | One line's nodes start at a time. The wait counts toward being redundant, and gaps count until 5 s after the start | |
| The relay was an ordinary thread, however heavy. Drive threads ask for shorter turns, and so presumably go first | The benchmark's | 17 s late, with 6 cores idle | A real-time priority | 0.13 to 0.28 s late |
| A client kept any number of idle connections to each address | Baton's client | 20,000 files ran out in a burst, with at most 2,500 requests in flight | At most 24 | The run finishes |

## Where that leaves it

| Case | Samples | Median gap, ms | Longest | Redundant within, s | Aim |
|---|--:|--:|--:|--:|---|
| A writer is killed, frozen or cut off | 240 | 166 | 179 | 2.3 | met |
| A machine freezes | 180 | 168 | 182 | 1.5 | met |
| A machine loses power | 120 | 168 | 196 | **10.5** | the gap's is met |
| The same, congested | 60 | 731 | 1,304 | **23.6** | the gap's is met, in too few samples for a rate |
| The same, in a burst | 60 | 174 | **328** | **21.8** | **missed** in 6 |

- **A burst of sixty lines does not fit on this computer.** The clients alone take 4 to 7 cores, and half of the writes fail or are never sent, before any fault.
- **On the congested network writes can collapse with no fault.** In one run on a quiet host their median was 1.8 s and 9,612 failed, while output was sound. Others had 68 and 91 ms. The shared queue dropped only 0.4%, so it is not that. It was not traced.
- That network also brought 31 to 76 needless takeovers in the seconds after it set in, under a plant only seconds old.
- **Where the host withheld cores, runs failed:** two congested ones at 0.8 and 2.7 cores, and healthy ones at 7 or more. In one of those a rack took a replaced writer's write after the new one's. The rack looked for a reset before it waited for its own lock, and now looks after. That this was the cause is not shown, and [that look has since gone](a-new-writer-reads-first.md).

## Wrong guesses

- The routing rules. 440 of them do raise a datagram's cost from 4 to 10 µs, but that was one core. Unreachable addresses are routes all the same, or there would be twice as many.
- That a low sample of the healthy traffic had made the queue too narrow. The summary now prints it: 327 to 352 Mbit/s were offered, of about 510.
- That fewer requests in flight would save the files. Halving them twice did not.

Giving each line its own ports on one computer would spare `kill` the same search. It was left, since firewall rules and checks name the usual ports.
