# Measuring 0.4

**The choice: five benchmarks, of which only the last has all the speed work.** The rows of issues 70 and 71 need about two hours of a quiet machine, so the first four ran while the code still changed.
The last has the rows that those changes were aimed at. [Performance](../../docs/performance.md) has the figures, and marks the earlier ones.

Each benchmark had a fresh virtual machine of 32 cores (AMD EPYC), and release builds that were to take three turns with 8d373c71, which is 0.3.0. [Every case is kept](../../results/release-0-4-cases.csv).

| Benchmark | The code of | Took turns | Only this release |
|---|---|---|---|
| 1 | 4b37983d | `one`, and etcd | once each: `p`, `c`, `disk`, `lossy`, `cong`, `b4`, and the overload scripts |
| 2 | c6fa9daf | `disk`, `big` | once each: `healthy`, `p`, `crowded` |
| 3 | 8ce54f68 | `burst`, the interfaces | `c` twice, the console once |
| 4 | 4b49b7ba | `ten`, the interfaces, and `base` beside the baseline c32ab63 | |
| 5 | 22b4e0fa | `p`, `healthy`, `congested` | `small` and `lossy`, twice each |

Each build also had the measuring scripts of its time. The apply to 60 lines and the lone line's writes are [of 9be45c80](where-the-time-goes-now.md).

## The runs

Each is `scripts/record-cases NAME BATON CORES CASES FLAGS`, with `--rounds 1`. *Paired* is `--paired --networks 2`, and *unpaired* `--copies mixed`. A plant has 60 lines unless said otherwise.

| Name | Plant |
|---|---|
| `p`, `burst`, `c` | paired, on all cores |
| `small`, `b4` | paired, with four cores to a machine |
| `crowded` | 22 paired lines, with one core to a machine in the second to fourth case |
| `disk` | paired, on a `tmpfs`. A preloaded library makes each machine's syncs take turns, of 5 ms each |
| `healthy`, `lossy`, `cong`, `congested` | unpaired. Bad networks have `--recipe-in-flight`, but the `lossy` of benchmark 1 has `--stagger` instead |
| `big` | 200 unpaired lines |
| `base` | unpaired, with no large writes, which the baseline lacks |
| `one` | a lone unpaired line. etcd 3.4.23 had three members, default timing, and 64 clients at its leader, for 3 s |
| `ten` | four paired lines, with `--rounds 10` |

`scripts/time-interfaces BATON --paired --lines 60` and `scripts/measure-desk` timed the interfaces.

## What the early runs showed

| Row | Found |
|---|---|
| Lossy, lines failing one by one | 112 ms at the median and 164 at worst, in one run. The aim of 120 / 190 is met |
| Congested | 731 / 1,081, and 9% of cycles lost, which led to [a second path](a-second-path.md) being tried |
| Healthy | 133 ms for a kill, a stall and a mute holder, and 102 to 105 for the rest. [The median sits on an edge](a-wait-for-a-core.md#the-floors-of-the-gaps) |
| Writes at a holder that is cut off, deaf or mute | a p99 of 1.8 s, where a dead one costs 150 ms |
| A burst with four cores to a machine | 2,007 lost cycles, a gap of 1.9 s and 70 needless takeovers. Most writes failed, and the run was not clean |
| 22 lines on three cores | a gap of 1 s at worst. The plant recovered unaided, with a clean audit |
| The seven overload scripts | three were sound: the slow disk, the apply and the change of copies. Three showed their fault: the small machines, the burst and the memory. The crowded one ended early with no verdict, and the row above is its plant run again |
| The baseline | in the one turn that it finished: gaps of 1,402 / 1,504 ms, 8.8 cores and 1,056 MiB. This release had 119 / 158 for a kill, 7.3 cores and 1,800 MiB. The baseline counts holds as commands, and has no log |

## What went wrong

- **The host withheld cores in benchmark 4,** three to eight on average in its first two turns. The baseline was stopped at its time limit in both, and this release once each in `base`, `ten` and the interfaces.
  The interfaces of 0.3.0 did not finish in either. So those rows rest on fewer than three turns. In the quiet turn, ten applies took 75 s for 47, which is not traced.
- **Bursts were not clean,** in six of eight runs over both releases. The case reads each copy once, and writes once, just as the burst ends, and one was not answered. We left that check as it is. No promise was broken.
- **A burst's failures are mostly writes that were never sent:** 72,000 to 79,000 of 74,000 to 92,000. The clients took 9.5 cores and the host was 30% idle, so the figure partly measures [the client](only-streams-wait.md).
- **We guessed that `perf` had lost a thread** when it counted nothing on 60 lines. It had run out of files, at three for each thread. Now it traces six lines.
- **The first times of commands were steps of 8, 16, 32, 64 and 114 ms.** Python polls for the end of a child that has a timeout. They were measured again in benchmark 4.
- **Giving `apply-plant` twice fails,** since each begins by adding the same unit. Use `--rounds`.

## The last benchmark

**It had two turns of the three that were planned.** The build took 8 minutes for 6, the runs were slower too, and our deadline skipped the third turn, with a new burst and 200 lines. So the last changes to writes are not measured on 60 lines in a burst.
The host withheld 5.1 and 2.1 cores on average from 0.3.0, and 3.0 and 2.0 from this release. We cannot tell how much of each figure is that.

- **`small` broke G4 in its second turn.** The audit's first evidence is a pair with no command for 2,124 ms, and the longest gap was 2,513. It also reported a problem in the power cut, of which we kept only "No such file or d". The first turn was stopped after 85 s.
  [The earlier runs](where-the-time-goes-now.md#what-breaks-first) had gaps of 1.1 to 1.5 s on quiet hosts. So nothing shows that the work on [full machines](a-full-machine.md) has helped, and it may have done harm.
- **One loss of a machine on all cores cost 1,579 cycles and 45 needless takeovers,** and the other none. The machine was at most 26 ms late in it.
- **Lossy gaps were 227 and 296 ms at the median.** 0.3.0 did not run there, but had 169 on a quiet host at its release. The machine was at most 10 ms late, so this may be a regression.
- **Congested writes had a p99 of 1.7 and 3.6 s with no fault.** The quiet turn of 0.3.0 had 0.44, and benchmark 1 had 0.6 to 1.0. This may be a regression too.
- **Writers were killed first,** after 12 s of steady running, and not just after the holders as before. That order, and no change of code, [takes their median from 165 to 135 ms](a-full-machine.md#a-killed-writer).

None of the first four is traced. They are the first to measure again, on a quiet host.
