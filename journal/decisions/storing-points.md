# Storing points

**Problem.** A copy syncs a few values fifty times a second, and reads its disk only at a start. Then it must know which of four things it has: everything,
a torn last write, damage, or nothing. Mistaking damage for a torn write loses a saved write silently. Mistaking a torn write for damage can strand a line
after a blackout.

The state is small and all in memory, so an index on disk buys nothing. We built a checksummed log with an image at its head, and measured it against redb 5,
the one embedded store in our survey that could be set to notice every flipped byte and has a backend that a simulator can replace.

## Cost
4,000 points, Zipf 0.99, ext4 on a virtual disk, compaction included. The machine was busy, so each cell gives the range of three runs; bytes did not vary.

| Engine | Points a commit | p50 ms | p99 ms | CPU µs | KiB written |
|---|---|---|---|---|---|
| log | 1 | 0.32–0.38 | 1.2–5.9 | 57–103 | 4.1 |
| redb, defaults | 1 | 0.25–0.62 | 0.9–2.3 | 129–246 | 28 |
| redb, two-phase | 1 | 0.36–0.98 | 1.6–3.3 | 161–325 | 32 |
| log | 500 | 0.32–0.45 | 1.4–3.7 | 96–112 | 7.2 |
| redb, defaults | 500 | 0.84–1.57 | 2.7–5.2 | 594–969 | 140 |
| redb, two-phase | 500 | 0.79–1.87 | 1.7–3.7 | 558–983 | 144 |

All reopened in under 6 ms.

## Damage
1,000 trials a cell, after a kill: noticed / harmless / **silently wrong**.

| Engine | A byte flipped anywhere | In the last commit | Power lost in the last commit |
|---|---|---|---|
| log | 990 / 10 / **0** | 969 / 31 / **0** | 0 / 1000 / **0** |
| redb, defaults | 278 / 416 / **306** | 0 / 0 / **1000** | 0 / 1000 / **0** |
| redb, two-phase and integrity check | 584 / 416 / **0** | 1000 / 0 / **0** | 0 / 1000 / **0** |

To repeat: `cargo run --release --manifest-path checks/peers/redb/Cargo.toml`.

## Choice
Careful redb is as safe, and for single writes latency does not separate the two. The log writes an eighth to a twentieth of the bytes, with one sync and not two.
That decides it for a plant whose copies commit 9,000 times a second between them, often to flash. The price is under 500 lines of our own.

## A torn write, or a rotten one?
A checksum cannot tell, which is why redb at its defaults lost the last commit in every trial. Its cure is a second sync. Ours is a *seal*, 12 bytes appended after the sync and
not synced itself: a bad frame with a seal after it was once good. What remains is a power cut that takes the last seal *and* a flipped byte in that same last frame. That
looks like a disk one save old, and is left to the positions that other nodes remember. The comparison does not try that double fault, and two-phase commit would not have it.

## A torn write, or a file cut short?
Cutting a file takes its seals too, and leaves a perfect earlier log. The outside check did that to a survivor while every gateway restarted, and
[11 values read backward](../../checks/outside/REPORT.md#findings). We first wrote that nothing could tell, and drafted an exception for the check. That was wrong: a restored backup is a
file that we once wrote, but a cut one need not be.

| Way to tell | |
|---|---|
| Distrust the log when the ceiling's file beside it is damaged | It would pass the check, which cuts every file, and miss a cut of the log alone |
| Rewrite the length at the head of the file after each sync | A second page for every commit, where we now write one |
| **Write frames only over zeros that are synced already** | A torn frame then ends in zeros, and only a cut one ends with the file |

Only the last was built. The file is kept up to an eighth longer than its contents, as a hole, and grows with a sync that is due anyway; only a frame larger than all the spare waits for one more.
A cut anywhere is now noticed, or takes nothing but zeros and the last seal. A tail that is *overwritten* with zeros still looks like an old disk.

In three runs each of the comparison above, taken in turns on a busy machine, a commit of one point wrote 4.1 KiB before and after, and took 71–115 µs of CPU before and 40–83 after. Its p50 was
0.22–0.53 ms and 0.12–0.38. So no cost shows. All 1,000 losses of power were still harmless.

The run that had failed, seed 9306, passes with the check unchanged. That proves little: the copy reported no loss, so the same cut seems now to have taken only zeros. So for one experiment we aimed the check's cuts at the last 1,500 bytes of the contents, and
restarted all the gateways each time, on 6 lines. `131f541` read backward 52 times, and the new log never outside the older exceptions.

At first it had a price. A torn frame that reads as *rubbish*, and not as zeros, has a length that runs off the file. A second reader tried 1,000 such tails, and all were taken for a cut, where the older format let them pass.
That loses nothing, but if a blackout did it to most of a line's disks, the line would wait for a token. Such a file still ends in its zeros, and a cut one does not,
so that now decides. A cut that happened to fall just after 20 zero bytes of a frame would pass for an old disk.

## Smaller decisions
- After any error the next save rewrites the whole file. A failed `fsync` may have dropped its pages, and a later one that succeeds says nothing about them.
- The first save of a life rewrites it too. That syncs what was only in the cache, drops a torn tail and renumbers for a changed configuration, all without code of their own.
  So a copy cannot start on a disk that is full.
- The file begins with the names of its points, since ids shift when the configuration changes.
- Preallocating the file was tried later for speed, and [did not help](what-a-write-costs.md).
