# A quicker first build

A newcomer's first `cargo run --release -- up` took 15 to 20 minutes of CPU time, and the aim is under 7. Moving OPC UA and MQTT into programs of their own
brought it to 594 s. Of that, 175 s were the last crate, which is nearly all thin LTO, and 62 were the daemon. No library took over 13.
But [thin LTO saves a plant's CPU](what-a-write-costs.md), so each way of building was also run.

## How it was measured

A build is `cargo build --release --bin baton` from nothing, user and system time together, with each `rustc` timed apart. The machine had 32 Xeon cores, **shared with a load
of 50 to 140**, which inflates CPU time. So the table also gives the time of four procedural-macro crates that no profile changes.
It had no instruction counters. The programs ran `baton bench --lines 4 --copies mixed --case steady --seconds 20` *at the same moment*, so that they met the same noise, three to six times.

| Profile | Build, s | The four crates, s | The plant's CPU, against the first | MiB |
|---|---|---|---|---|
| Level 3, thin LTO, one code unit: as it was | 594 | 20 | | 87 |
| The same, with thirteen cold crates at level 0 | 596 | 20 | not run | |
| Level 2, no LTO, 16 units | 434 | 21 | +9 to 19% | 93 |
| The same, with the cold crates and the command line at level 0 | 400 | 21 | not run | |
| Level 3, no LTO, one unit, with those at level 0 | 447 | 20 | +5 to 8% | 105 |
| The same, with the lab and the clients at level 1 | 435 | 20 | +5 to 10% | 107 |
| **Busy crates at level 2, the rest at `z`, no LTO, one unit** | **387** | 17 | +4 to 12%, median 7 | 93 |
| The same, with thin LTO at level `s` | 443 | 17 | +2 to 10%, median 3 | 90 |

Four more were built from a later and larger source, with the whole workspace's features, as `cargo run` has them, and under the heaviest load.

| Profile | Build, s | The four crates, s | The plant's CPU, against the first |
|---|---|---|---|
| **The chosen one** | **453** | 22 | |
| With `s` for `z` | 468 | 21 | not run |
| Busy crates at level 1, and thin LTO at level `s` | 445 | 21 | +8 to 14% |
| The same, with thin LTO at level 2 | 494 | 20 | not run |

## The choice

`release` is the row in bold. As committed, it took **439 s** under a load of about 80, with 21.5 s for the four crates. So it was under the aim of 420 s
once, and over it twice, on a crowded machine. A quiet one [later took 350 s](what-sixty-lines-cost.md). What is left is mostly the daemon (72 s) and the model (29).

No build with LTO came under 7 minutes. The old settings are now the profile `dist`, which the package and the release check use.

**The price is about 7% of a plant's CPU and of its memory**, for whoever runs `release`, and about 40% more CPU in the benchmark's clients. A comparison with a version from before this
change carries that handicap, unless this one is built with `--profile dist`. Four lines were measured, and not sixty.

## Wrong guesses

- I expected cold crates at level 0 to pay for LTO. They only moved their work into it: the last crate went from 175 s to 212.
- The command line at level 0 builds in 5 s, and looked free. But it took each node's main stack from 92 kB to 416, and a plant has hundreds of nodes.
- I expected LTO to repair code that was first built at level 1. It was slower than level 2 with no LTO.
