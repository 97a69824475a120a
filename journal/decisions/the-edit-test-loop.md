# The edit-test loop

**Problem.** A design review found that nobody had measured an edit, and that CI took 24 minutes. It guessed that optimising the stories was the cost of an edit to a core.

## An edit

One statement was added at the top of a function, and the simulator's tests were built again: `cargo test -p baton-sim --test simulation --no-run`.
The figures are seconds of CPU, with wall time in brackets, from one run each at 8d373c71. Six variants ran at once on 32 shared cores, so they are rough:
the first and second rows run the same machine code, and their last column differs by 35%.

| Profile | Clean | `Gate::admit` | `Section::step` | `Voters::is_majority` | A story | Running two files of stories |
|---|--:|--:|--:|--:|--:|--:|
| Level 2 with line tables, as it was | 1,058 | 6 (6) | 100 (17) | 54 (13) | 86 (15) | 10 |
| **Level 2, no line tables** | 970 | 6 (8) | 26 (9) | 29 (10) | 60 (14) | 14 |
| Stories at level 0 | 921 | 6 (5) | 101 (18) | 54 (15) | 3 (3) | 14 |
| Level 1 | 807 | 6 (5) | 59 (12) | 40 (10) | 62 (16) | 17 |
| Level 2, `lto = "off"` | 717 | 6 (8) | 30 (11) | 14 (12) | 12 (8) | 20 |
| Level 1, `lto = "off"` | 593 | 6 (8) | 20 (9) | 13 (12) | 11 (7) | 25 |

**The guess was wrong for cores.** Stories at level 0 gain nothing there, since the compiler reuses them. The likely cost is that a new line moves every function below it, which changes their line tables.

**Chosen: no line tables.** That takes a half to three quarters off the CPU of the dear edits, and a quarter to a half off their wall time. The built tests shrink from over 10 GB to 6.
A panic still names its line, and a backtrace its functions.

`lto = "off"` builds faster still, but the simulator then runs at about half its speed, and the tests of real plants have deadlines.

**Not done.** Stories at level 0 make an edit to a story 25 times cheaper. Cargo sets levels by package, so they need one of their own. That moves 100 files, which had to wait while several redesigns were editing them.
The split of `model` waits for the same reason.

## CI

The tests of real plants ran one program after another. On a loaded machine:

| Program | Wall time, s | Cores used |
|---|--:|--:|
| `commands` | 752 | 2.6 |
| `drills` | 177 | 2.3 |
| The other crates | about 130 | |

So CI was waiting, and not computing. Within `commands`, 14 tests that must run alone and 80 that wait for one of three browsers each held one of 32 threads, and kept the others from starting.

Now `commands` has a lane of its own, with 192 threads and 16 plants at once. The drills, the other crates and the outside checks run beside it. No test was dropped or changed.
`cargo nextest` was not tried: each test would be a process of its own, so the three limits that are kept in the process would have to be written again.

One whole run from a fresh clone then took 16.6 minutes, against 24 before, on a machine that had other work for its first half. The aim of 15 is not shown. The 14 tests that run alone take about five of those minutes.
