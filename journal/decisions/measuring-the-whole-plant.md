# Measuring the whole plant

## The problem

[The last comparison](measuring-quick-takeovers.md) left most aims for pairs, changes and size unmeasured. There were two stretches of about 22 minutes on a fresh 32-core virtual machine, each with a four-minute release build.
The first went to single runs of 72b087d8. In the second, 667eb619, which has the work on memory, peaks and bad networks, took turns with 0.1.0.
[Quicker detection](the-gaps-that-were-left.md) is not shipped, and **is in none of these figures**.

## The turns

Two were finished, with under half a core withheld and all 16 audits clean: [the runs](../../results/release-0-2.csv) and [the peaks](../../results/peaks.csv).

| | 0.1.0 | 667eb619 | Aim | Verdict |
|---|---|---|---|---|
| Healthy gap, median, ms | 167, 167 | 103, 102 | 105 | met |
| p99 | 171, 171 | 138, 138 | 120 | **missed** |
| Lossy, on time, % | 66.5, 63.1 | 100, 100 | 99 | met |
| cycles lost with no fault | 82, 98 | 0, 0 | 0 | met |
| gap, p99 | 548, 540 | 303, 295 | 200 | **missed** |
| Congested gap, median | 851, 820 | 701, 718 | 400 | **missed** |
| p99 | 1,314, 1,232 | 1,096, 966 | 800 | **missed** |
| Healthy cores | 9.7, 9.5 | 8.6, 8.3 | 0.4 times | **missed:** 0.88, and 1.04 on bad networks |
| MiB | 1,582, 1,581 | 1,594, 1,594 | 700 | **missed** |
| Healthy write, median / p99, ms | 3.6 / 7.1, 3.6 / 7.0 | 2.8 / 4.9, 2.7 / 4.7 | lower | met |
| Congested write, median | 193, 195 | 143, 143 | 1.3 times | met |
| Pause at a leader's power cut, median / longest | | 69 / 110, 71 / 103 | 150 | met |
| congested | | 1,024 / 1,657, 999 / 1,588 | 2,000 | met |
| Peak, single writes a second | 18,377, 17,824 | 23,547, 22,793 | three times etcd's | **missed:** 1.4 |
| Peak, batches | 6,494, 6,479 | 9,531, 9,066 | four times | **missed:** 1.4 |
| Overload: a refusal's p99, ms | 2,391, 2,287 | 37, 354 | 50 | **in one turn** |
| share of the peak saved, % | 77, 79 | 85, 61 | 80 | **in the same one** |

Peaks are now of a lone line (`--seconds 3 --case peak-single,peak-batch,overload`), because etcd has the machine to itself too. So they cannot be compared with the last ones, of one line among 60.
etcd was Debian's 3.4.23, with default timing. Its harness's `writes` test was cut to the two peaks, of 3 s each.

## The single runs

[Every case](../../results/cases.csv) is kept. All have `--rounds 1`, and `--lines 60` unless stated. The first five have `--paired --networks 2`.

| Run | Flags |
|---|---|
| `pairs` | `--seconds 15 --case steady,writers,networks,drain,machines` |
| `pairs-later` | `--seconds 8 --case steady,writer-kill` |
| `pairs-burst` | `--seconds 5 --burst --recipe-in-flight --case steady,machine-power-cut` |
| `upgrade` | `--seconds 7 --case steady,upgrade`. With no `--next`, no format changed |
| `small` | `--seconds 10 --case steady,machine-power-cut`, on cores 12 to 31. A loop looked for new nodes every 5 ms, and moved their threads to the four cores of their `host` |
| `lines-200` | `--lines 200 --copies mixed --seconds 12 --case steady` |
| `plain`, and each option | `--copies mixed --seconds 8 --case steady,power-cut`, with `--history --programs`, `--tls`, `--watchers 10` or `--modbus` |

Their audits were clean. No motor stopped, no watchdog tripped, and the largest bump was 0.52%. Nothing was traced.

- The host withheld 2.1 cores during `pairs`, whose calm took 15.6 cores where the quiet `upgrade` took 12.5. So the host and the newer code are both in the fall from 510 ms to 232 at a writer's death.
- Pairs do not carry a burst even with no fault: in 5 s, 62,458 writes failed and there were 40 needless takeovers. Failed writes include those that the clients never sent, whose count was not kept.
- Three sets of four cores carry the calm on 10.3 cores, with six needless takeovers in 10 s. Two sets have only eight, and lost 1,039 cycles, summed over racks.
- A machine was redundant again in 9.3 s, against an aim of 10. It took **12.9** on four cores, and **17.1** in a burst.
- A write's p99 was 4.8 s through a machine's power cut, and also through a drain and reboot.
- History and programs leave the gap alone, and add 18% to the cores. They take 2.4 times the memory.

## Runs that gave no figure

| Run | What happened |
|---|---|
| 1,020 applies: `--modbus --rounds 17 --case steady,apply` | Stopped after 190 s, while auditing. The machine had averaged 26 busy cores |
| `--modbus --case steady,apply-plant,change-copies` | Stopped after 110 s, in `change-copies`, with 23 cores busy on a quiet host. Whether it was slow or stuck is not known |
| `small`, in a burst | Failed as the burst began: "no copy of line-34 saved LINE-BURST" |
| Congested pairs | Only 40 s were left |
| `pairs-later`, again | Had not started in 80 s. The host withheld 19 cores |
| `starved-apply`: `--modbus --stagger --case steady,apply-plant` | **Failed:** "line-03: no answer: operation timed out". No promise was broken. The host withheld 18 cores |
| The third turn | 0.1.0's healthy run was stopped after 58 s, with 16 cores withheld. Of the rest only etcd ran |

## What we chose, and what went wrong

We could have repeated a few cases three times, or tried each aim once. We tried each once, since the large misses need no second run to be seen. The guide says that they are single runs, and that the turns are two.

We guessed that a round of applies takes 5 s, as a round of failures does, and set the time limits by that. The limits then threw away five minutes of work. Time one round first, and give a doubtful case a run of its own: the plant's apply had ended, and was lost with the case after it.
