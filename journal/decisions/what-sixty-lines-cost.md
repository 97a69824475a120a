# What sixty lines cost, and a collapse that was the relay's

Committed state, the carousel, position-independent programs and a lighter profile had each been weighed alone, on a few lines. Together they were to
cost at most a tenth more than `2895020`. They cost **21% more CPU and 30% more memory**. And [four runs had collapsed](commands-that-computed-nothing.md#the-gap-counted-again), for no known reason.

Unless it says otherwise, a figure is of 60 mixed lines under the standard load, built with `--release`, on a virtual machine with 32 EPYC cores that ran nothing else.
Its host had other tenants, and the same program took from 5.1 to 7.5 cores, so only neighbouring runs compare. [Every run](../../results/earlier-runs.csv) is kept, as `untuned`, `half-tuned` and `tuned`.

## The collapse

It came again in the first run on the busy network: gaps of 10 s, and 223 needless takeovers. This time we sampled the machine every 3 s.
The guest was half idle, but its host was taking away 5 to 8 cores, and the relay that plays the network did not once empty its queue in 10.8 s.

| Relay's workers | Network | Cores taken by the host | Busiest worker, % of a core | Relay behind, ms | Gap: median, worst | Needless takeovers |
|---|---|---|---|---|---|---|
| 4 | busy | up to 8 | 71 | 10,753 | 6,212, **10,049** | 223 |
| 4 | busy | up to 1 | 50 | 377 | 347, 620 | 0 |
| 4 | lossy, twice | up to 3 | 55 | 1,214 and 1,336 | 325, 628 and 334, 579 | 0 and 1 |
| 2, on purpose | busy | none | 83 | 2,374 | 666, 1,142 | 0 |
| **16** | busy, twice | none | 19 | 9 and 6 | 279, 372 and 282, 350 | 0 |
| **16** | lossy, twice | none | 18 | 6 and 7 | 265, 478 and 266, 565 | 0 |

Sixty lines send 70,000 to 100,000 datagrams a second, and each costs the relay about 20 µs. Four workers had little to spare on a quiet host, and nothing on a crowded one.
A worker that is behind is a queue of 16,384 datagrams, most of a second deep, which none of the named networks has. Even the runs that passed were slowed by it.
Now there is a worker for every two cores, up to 16. No condition of any network changed.

The product's part was that traffic rose by a third while holders replaced one another. It recovered by itself, and broke no promise but G4.

**What this does not show.** We cannot crowd the host at will, and it never again took a whole core while the relay ran, so 16 workers have not met the conditions of the collapse.
Two workers doubled the gap, and did not bring the collapse back. And a plant that needs 11 to 14 cores with its clients and relay, confined to 12, gave no report in 110 s, when we ended it.
No test guards this, since it is a matter of speed: look at `relay_late_ms` before believing a gap.

I first suspected the relay's one mutex. It is still there, with four times the workers.

## The cost, in the order found

The profile is flat: in a copy, no function of ours has over 5%. The sizes are from `massif` and `/proc/PID/smaps`.

1. **Every call to another crate went through a table.** With full RELRO, rustc avoids the PLT, and so calls through the GOT whatever it does not know to be near. Without LTO that is 18,000 entries,
   which each process relocates, and each call loads from a cold cache. `.cargo/config.toml` tells rustc `partial` and the linker `-z now`. The table went from 143 kB to 7, and the program is still
   position-independent, bound at once and read-only. Two lines, run side by side once on a shared machine, took 7% less CPU. Setting `RUSTFLAGS` overrides the file, and loses this.
2. **A copy's blocks took 800 kB.** A setting's place in the state was 32 bytes, and is kept three times. It is now 20, and vectors keep no spare room.
3. **A sensor took 12 bytes** in two arrays. It takes nine, in one.
4. **A gateway's queue kept room for 256 reports**, 106 kB, and a map of links kept room for eleven of 3 kB. Both are boxed.
5. **Each page searched the whole table**, for each copy, at each scan: 8% of a gateway. The origin now keeps a bit for each point that changed in its last four ticks.
6. **A page was taken block by block**, in loops of one or two changes: 4% of a copy. It is now three flat passes.

| | Cores | `2895020` beside it | Ratio | MiB | `2895020` | Ratio |
|---|---|---|---|---|---|---|
| Before | 7.93, 7.74, 7.39 | 6.37, 6.39, 6.29 | 1.24, 1.21, 1.17 | 1,464 | 1,123 | 1.30 |
| After 1 to 4 | 7.78, 6.49 | 5.71, 5.72 | 1.36, 1.13 | 1,239 | 1,124 | 1.10 |
| **After all, with four more small crates at level 2** | 8.04, 5.57, 5.83 | 7.45, 5.15, 5.34 | **1.08, 1.08, 1.09** | 1,218 | 1,117 | **1.09** |

The run of 1.36 was disturbed: its writes took ten times as long. The margin is thin. Of the 0.45 cores that remain, 0.11 are the gateways saving the copies' positions, 0.11 the copies' drive threads,
and about 0.1 their point threads. Position independence still costs 140 MiB, in tables of pointers: without it, the plant would be smaller than it was.

The healthy gap was 167 ms at the median and 170 at worst, in 180 power cuts. With a recipe in flight, the worst of 120 failures was 350 ms on the busy network, 565 on the lossy and 1,681 on the congested.

A clean build took **350 s** of CPU, and 62 s by the clock, after step 4. Beside one other build it had taken 464 s, and beside four 540: a core's two threads share its time.

## What did not help

| Tried after step 4 | Cores, against 6.49 | MiB | Build, against 540 s |
|---|---|---|---|
| The busy crates at level `s` | 7.93, 7.67 | 1,227 | 451 |
| Nearly everything at `s`, with thin LTO | 7.40, 7.15 | 1,185 | 535 |
| `dist` | 6.73 | 1,181 | 720 |

- **Turning off the allocator's fast bins**, since it has 5% of a copy: 7.58, 5.90 and 6.05 cores, against 8.04, 5.57 and 5.83.
- **Wrong guesses:** cloning and comparing a state of 27 kB in every cycle, the offers of settings, and the polling of transfers. None showed above 0.3% of a plant.
