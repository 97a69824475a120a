# Failures in a burst, and the peak that fell

*Partly replaced by [the ordered log](the-ordered-log.md): whom a busy copy asks.*

Two matters were open. When every holder failed during a tenfold burst, the gap's p99 was up to 210 ms against a target of 200, about 30% of writes failed, and the rest were slow.
And one line's peak was 19 to 27% below the baseline's.

The figures are from 16 cores of a virtual machine, with clients and plant together. Builds ran on its other cores and shared its one disk, so whatever waits for that disk is noisy.
The code is `4565404` with the changes named, so it is from before [votes went ahead of the fence](votes-ahead-of-the-fence.md). Every audit was clean. **Nothing here was repeated on 60 lines.**

```sh
baton bench --lines 30 --copies mixed --rounds 1 --burst --case power-cut,stall
baton bench --lines 1 --copies 3 --seconds 4 --case peak-single
```

## The failed writes were the client's
We had thought that the clients were starved of cores again. But with the plant in memory, and a median write of 1.5 ms, a round of stalls still left 11,482 unsent.

It is arithmetic. A line gets 600 requests a second, a quarter of them go to its silent holder, and each of those waits 2.5 s. That is about 390 for each line, and the clients allowed the whole plant 8,192.
So from 21 lines up they stopped sending, to the living copies too. At 60 lines that takes 0.9 s, so the takeovers themselves did happen under the full burst.

The clients now allow 512 for each line (`895d3e3`), which makes the benchmark harder. Each is a connection, so the limit on open files caps them, and here that was 20,000.

| Requests allowed | Unsent, of about 80,000 writes in a round of stalls |
|---|---|
| 8,192 | 11,396 to 16,264, in nine runs |
| 15,000 | none, in every run |

All runs below allowed 15,000. That was too many: with their idle connections the clients reached 20,000 files as the holders woke, and in most rounds of stalls some tens or hundreds of writes found no connection. So the cap is half the files.
To send everything to 60 lines takes a hard limit of about 48,000. Some failures were the plant's: in three rounds we counted 3, 103 and 229 writes that it refused. And three rounds of power cuts, with a median write of over 200 ms, still left 285 to 1,016 unsent.

We did not make the clients avoid a silent copy, as a real one might. It would hide their wait.

## The long gaps were waits for a core
The worst gaps had no second election. Each step was merely late: 89 ms to elect instead of 65, and 20 to lease instead of 1. A takeover is a chain of wake-ups of drive threads, and each queued behind threads that serve clients.
We tried the remedies on running nodes, from outside.

| The drive threads have | The worst of 30 gaps, in each round, ms | Lost cycles | Needless takeovers |
|---|---|---|---|
| Nothing | 184, 185, 188, 188, 188, 190, 195, 195, 198, **202, 210, 213, 221, 231** | 24 | 2 |
| Turns of 100 µs | 178, 184, 190, 200 | 0 | 0 |
| Niceness −10 | 168, 174, 175, **206** | 4 | 2 |
| `--realtime-priority 40` | 165, 167, 171, **225** | 4 | 2 |
| Short turns and niceness | 168, 169, 170, 172 | 0 | 0 |
| **The same, built in** (`ec9d4c8`) | 167, 168, 169, 169, 170, 170, 170, 170, 170, 170, 172, 177, 177, 196 | 0 | 1 |

Only the last six rounds of the first and last rows took turns with each other: 198, 202, 210, 213, 188, 231 against 170, 172, 196, 167, 177, 169.

Short turns need no privilege, but Linux 6.12. The niceness needs root or `RLIMIT_NICE`, which the units now grant; the benchmark's clients have had the same niceness in a burst all along. A node that is refused either runs as before.
A real-time priority stays an option, because a flood can then take a whole core. Where the kernel schedules each service as a group, niceness counts only against the node's own threads. We did not measure that.

**Not explained:** the 206 and the 225. Both came four seconds after the fault, as 30 copies returned. In the second, three lines paused in the same half second, though their threads had a real-time priority. So some pauses are not waits for a core.

## The slow writes are the disk
| Writes through the other copies during a takeover | p99 in each round, ms | Over 50 |
|---|---|---|
| Before | 15 to 118 | 5 of 14 |
| After | 9 to 101 | 2 of 14 |
| Before, with the plant in memory | 11, 11, 30, 31 | none |

120 copies sync 15,000 writes a second through one disk with one queue. The target is still missed at times, and the difference between the first two rows may be noise.

Reading the code did show one waste. A write whose helper had died waited for its query, asked the others, and then proposed to the *dead* helper and waited again, for twice a usual sync.
Now a copy that left the query unanswered comes last (`6af3c6c`). A test in virtual time shows the write saved within 10 ms, on a line that is used to syncs of up to 40.

## The peak
Here the baseline is about a tenth ahead, not a quarter. Its profile and today's have the same flat shape: 42 and 44% kernel, 10% allocator, and none of our functions above 1.3%. The point threads were busy 78% of the time,
so we were wrong to call them the limit. With 64 clients that each wait for an answer, the peak is 64 divided by a write's latency. We tried the suspects one at a time, taking turns.

| Thousands of single writes a second | Without the change | With it | Median gain | Baseline |
|---|---|---|---|---|
| The client has six threads, as the baseline's had, and not one for each core | 38.3, 43.4, 45.7, 45.2 | 42.2, 46.7, 47.3, 44.4 | 6% | 46.5, 44.8, 51.5, 49.7 |
| And every copy is asked, as at the baseline | 43.7, 49.6, 46.2 | 49.7, 47.7, 56.6 | 14% | 44.2, 52.2, 47.5 |
| Or no record is kept of who changed what | the same | 46.1, 47.2, 51.2 | 6% | |
| Or the point thread lets more requests gather before a turn | the same | 46.1, 49.3, 46.5 | 1% | |

Runs differ by as much as these gains, so they are indications. Part of the fall seems to be the benchmark's own client, which we left as it is. The largest part seems to be the [helpers](what-a-write-costs.md): a write waits for two particular disks, where it used to take the first two of three.
That saves wake-ups at 50 writes a second, and little at the peak, when every copy is syncing anyway.

So a copy now asks everybody while eight batches are pending *and* acknowledgements take under 5 ms (`6af3c6c`). Without the second condition, a slow disk would be given more to do just when it has too much.

| Taking turns | Baseline | Before | After |
|---|---|---|---|
| Thousands of single writes a second, nine runs: worst, median, best | 38.3, 43.5, 54.4 | 36.5, 41.5, 48.7 | **31.2**, 43.0, 56.2 |
| Their median latency, ms: the median run | 1.27 | 1.41 | 1.36 |
| The copies' cores meanwhile | 3.3 to 3.5 | 3.1 to 3.4 | 3.2 to 3.6 |
| Thousands of points a second, in batches | | 1,378, 961, 1,226 | 1,235, 1,093, 1,202 |
| 30 lines under the standard load: cores | | 2.88, 2.97, 3.05 | 2.97, 3.02, 3.08 |
| ...saved write, p99, ms | | 3.6, 2.6, 2.7 | **22**, 4.3, 2.5 |

It won seven rounds of the nine, and the median of the rounds' ratios is 1.10. But it also had the worst run, and the means differ by only 2%. The last two rows are for all three changes together: the cores were 1 to 3% higher each time, and we suspect the shared disk for the 22 ms.
**The peak is partly won back at best.** Whether it is now twice etcd's needs a quiet machine.
