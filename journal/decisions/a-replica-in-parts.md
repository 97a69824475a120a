# A replica in parts

*Partly replaced by [the ordered log](the-ordered-log.md): most of its parts.*

**Problem.** `Replica` had small files, but it was one object: 36 fields, and an `impl` in 21 files, any of which could reach any field. A peer's record held the state of three
protocols. Nothing could be tested without three whole replicas, and to follow a write one had to know what `show` set off in four other files.

Moving methods was not enough, because the duties called each other in circles:

| Cycle | How it was cut |
|---|---|
| A stream saves its era as a write, and showing that write hurries the stream | Eras moved to `Values`, beside the counter. It notes which were saved, and the router asks |
| A survivor shows values, and showing a value settles the survivor's | The unsaved values became a part of `Values`. `Survivor` keeps only its progress |
| Showing a value tells control, which makes a pending batch irrevocable, and pending batches show values | `Values` knows nothing of `Pending`. The three callers that can meet a pending batch mark it themselves |
| Catching up pulls, and merging a pull advances catching up, a refresh, a survivor's return and a quorum read | `Pulls` answers questions about what it has merged. The router tells the four to look |

## Options

| | |
|---|---|
| Parts that return a list of events, for the router to act on later | Not built. It changes the order of messages, so equal traces could not have proved it |
| Every dependency as an argument of its own | Not built. Most methods need the time, the peers, the link and the log, and would take seven or eight |
| **One `Context` for those, and other parts as arguments** | Chosen. It holds no point's value and leads to no part that does, so a signature says which data a method can touch |

`Context` is the compromise. Its fields are open, and so are those of `State`, which groups the four parts that go in a snapshot. Only a comment says that `CatchUp` alone sets the standing.

## Result

| Without tests | Before | After |
|---|---|---|
| Fields of `Replica` | 36 | 12 |
| Files with an `impl Replica` | 21 | 2 |
| Lines in those `impl`s | 2,334 | 590 |
| Lines in `replica/` | 3,492 | 4,407 |
| The longest file | 415 | 367 |
| Constants | 32 | 32 |
| Tests of a part alone | 0 | 42 |

**It is a quarter longer.** Each part has its imports, its constructor and its accessors, and signatures that name their needs take several lines. No rule was added or removed.

## How we know that nothing changed

`scripts/simulate --replay N --messages` prints every message, notice and read of a seed, about 3 MB. These were the same, byte for byte, for seeds 0 to 1,499 across the division, and for 0 to 599 across
the later split of `pending.rs`. That decided some of the design: saved eras are collected after each batch and each record, and not once after an input, because that keeps the order of a message's parts.

Equal traces say nothing of paths that those seeds never take. For those there are the stories, and the 20 [removed rules](../../checks/sim/README.md#removed-rules) that quote these files, each of which a seed or a story still catches.
The parts' own tests, which take 0.2 s, catch 11 of the 20.

The simulator ran 17.88 billion instructions for 12 seeds before the division, and 17.84 after (`valgrind --tool=cachegrind`, dev profile).
