# Structured Text

Baton could not say "pressure high AND level high", and a sequence had to live in an outside script that was not redundant. A program has to meet four conditions that the
blocks already meet: its step is a pure function, all that it remembers is in the section's state, no input makes it panic, and its cost has a bound. [The guide](../../docs/programs.md) says what came of it.
`VAR_IN_OUT` and `TIME` [have since changed](as-it-runs-elsewhere.md).
The work was done once on a branch that was never released, and [ported later](#the-port). Revisions and the simulator's survey belonged to that branch. All times above that section are from a 32-core machine that was **shared, at a load of 35 to 90**, in the `dev` profile.

## Which engine

No published runtime for the language could be embedded: one could not put a `TON` inside a function block and hung on an endless loop, and another took a millisecond or two for 300 blocks.
So the compiler is ours in any case. The plan was to emit WebAssembly and run it on `wasmi`, with fuel. We wrote a machine of our own instead.

| | `wasmi` and `wasm-encoder` | Our machine |
|---|---|---|
| A first build | 43 s of CPU more, measured alone under the release profile. The whole was 453 s, against an aim of 420 | part of one small crate |
| `Section::step` takes `&self` and is pure | an instance is mutable, so each program needs a lock, and its memory copied in and out | a scan is a fresh copy of a row of words, and the state is a row of words |
| The line of a fault | a trap has none, so the compiler must emit its own checks and keep a line in a variable | a table by instruction |
| The count of instructions | is the library's, and may change with its version. Two releases could then disagree on whether a program faults | is ours |
| Strings and `LN` | host functions that we would write anyway | the same code |
| What we must trust | an audited sandbox | 500 lines of safe Rust, in which a wrong address is a panic and not an escape |

The last row is the price, and [the fuzzer](#what-found-what) is the answer to it. We did not write the WebAssembly back end, so we have no comparison of speed on compiled code. Libraries do the rest:
`winnow`, which `toml` already brings, reads the tokens, and `libm` gives the same bits on every processor. The parser is by hand, because its whole difficulty is going on after a mistake.

**A wrong guess:** we expected `wasmi` to cost three minutes of build, and took that as decisive. It was measured afterwards. The other rows would still decide it, but it is closer than it looked.

## No pointers anywhere

Without recursion, each function and function block can have one frame at a fixed address. A call copies the instance in and out. So every operand is an absolute address, and the only
computed address is an array's offset, which has just been checked. The rivals were a base register, which makes every operand of two kinds, and a copy of the code for each instance, which cannot do `Valves[i]()`.
The price is that `VAR_IN_OUT` is by copy, which shows only if one variable is passed twice.

Each value fills a word of 64 bits. That wastes memory and saves bytes: a patch carries only the words that moved, by how far they moved.

Discarding a faulted scan needed no code. The scan runs in its own copy, and nothing is written back.

## Choices in the language

- **Lenient between whole numbers, strict from reals.** The standard wants a conversion between `INT` and `DWORD`, but real libraries are written without. Arithmetic is in 32 bits at least, as theirs assumes.
- **`TIME` is 32 bits and wraps.** A section's clock runs for years, and libraries take it as a `DWORD` and subtract. With a wider `TIME`, their differences would go negative after 49 days.
- **Every NaN is one NaN,** since processors differ in which they give, and the state is compared bit for bit.
- **An enumeration carries over by its member's name.** By number, a step added before `Heating` would silently move a running sequence to another step.

## Choices in the line

- **A bad input skips the program,** unless it asks `GOOD`. Giving it the last good value would break G10 unseen, and would put every input into the state.
- **After a loss of memory a program starts again,** as a controller does from cold, but sees no edges in its first scan. `latch` holds it instead. Holding by default would stop every totaliser and
  calculation after a blackout, and loops do not hold by default either. It is the choice that we are least sure of: a sequence whose author leaves out `latch` starts from its first step.
- **Live values are computed points.** Only the holder has a state, and any copy must be able to serve the console. As points they also get trends, history and OPC UA. The price is a limit of 64.
- **A fault is a written point,** like a motor's trip, so it outlasts a blackout, and its reset is an order. The line is in its value, so the alarm journal keeps it.
- **The budget is a share of the cycle.** A fixed budget for each program bounds nothing when there are 300. The whole was 100,000 instructions for each millisecond at first. Then twenty programs were made to spin at once on a
  subnormal number, at 17 ns an instruction against the usual 2 to 6. The scan was 261 ms old when it was obeyed, of 500 allowed, so the whole was halved: 109 ms. Each such run cost one takeover, and no more.

## What it costs

`cargo run -p baton-control --example cost_of_programs` times a generated line's steps, patches and displayed values. It gives the line 300 function blocks, each with a `TON`, a `CASE` and a totaliser.

| | Without | With |
|---|---|---|
| A cycle, median and p99, µs | 68, 107 | 119, 170 |
| A gateway's patch, bytes | 361 | 768 |
| `baton bench --lines 4 --case steady,kill --rounds 8`, twice: the median gap of 32 kills, ms | 127, 121 | 120, 122 |
| The same: the plant's memory, MiB | 100, 100 | 104, 103 |

The gaps cannot be told apart on that machine. Compiling that program takes 0.5 ms.

Variables that change in every scan make commands large, and a lossy network then loses cycles. The simulator's `what_large_commands_cost_on_each_network` gives the worst of 12 seeds:

| Reals that change their sign in every scan | Healthy: cycles of 200, and the gap at a takeover, ms | Busy | 10% loss |
|---|---|---|---|
| 1 | 200, 100 | 199, 397 | 193, 234 |
| 200 | 200, 100 | 199, 369 | 174, 367 |
| 1,000 | 200, 100 | 197, 447 | 150, 400 |
| 4,850, the most that is allowed | 200, 100 | 178, 816 | 108, 400 |

## What found what

- **OSCAT Basic**: 434 of its 451 units without pointers compiled at the first try. The rest wanted `DAY_OF_WEEK`, or met strings in which that copy of the library has lost its accented letters, for which the script puts `?`.
  Then all 451 did. Compiling proves little, so 71 results are held against mathematics, the calendar and counts by hand. Three more were dropped, because the library lacks those functions or they need pointers.
- **A story in the simulator** found that a reset was always refused: it was not among the writes that get an order's stamp. The tests of `control` stamp everything, and so passed. So did the browser's test, which saw
  "Running" for the instant before control took the write back. It now waits for the count to move.
- **3,000 seeds with programs** compared 2.2 million outputs with the reference controller's, through 9,755 takeovers of a gateway. One failed, for an old fault in the loops: a gain that changed while the valve was
  out of reach for under 2 s bumped it on its return.
- **A hostile reading** found four faults, none in the machine and all in what a program does to the plant around a stop. `Pump := LEVEL > 20` overruled an operator's stop in the same scan, and restarted the motor
  after each trip: an order is now given once. Timers ran while a program was stopped, so a batch counted as stirred: each program now has its own clock. `latch` let a program go on after a bad input, and after a revision.
  And a program that was skipped for a bad input raised no alarm.
- **The fuzzer** found nothing in 2.8 million cases, about an hour of one core. It is slow, because each case parses the standard blocks again.

The reference controller runs the same machine, so it proves that takeovers change nothing, and not that the machine is right. The stories therefore count scans and doses for themselves. That the bits are the same on
another processor follows from the design, and **has not been run on one**.

## The port

The compiler and its machine came over unchanged. What joins them to the line was written again, because control had since learned rules that the first version broke.

| The first version | Would have | Now |
|---|---|---|
| gave an order by pretending that a client had written it | passed by the marks and cut-offs that keep a late start from undoing a stop | *asks* the motor or loop, which runs later in the same step and judges it. A lock-out, or a client's stop in that step, wins |
| kept a stop in one point | lost a stop by hand beneath a reset that came too late | has the same two points as a motor's trip and lock-out, and the same code |
| read a motor's `.STATE` and a loop's `.OUT` as they stood | gone by a pump whose device was out of reach | reads them as conditions do, so they are bad then |
| went on while a valve that it only assigns to was out of reach | counted a dose that never ran | stops, as for a bad input |
| left a motor running when it faulted | left a feed pump filling the kettle | stops it once, unless its safe state is `"hold"`. It starts again only on a new order |
| saw the safe state only at its own actuators | let a sequence of motors go on with `latch` | sees it at the motors and loops that it commands too |
| did not tell the holder what it read | let a `START` overtake the write before it | is a block of [the schedule](blocks-run-in-order.md) |
| widened a `REAL` bit for bit | found `TT = 21.3` false in an `LREAL` | takes [the decimal that is shown](../bugs/an-equal-reading-trips-nothing.md) |
| guessed ISO 8859-1 for a file that was not UTF-8 | read UTF-16 as noise | says to save it as UTF-8. A byte-order mark and any line ends are taken, and are not in the fingerprint |

A backup would have left out a program's inputs, taking them for control's own records. They are now kept, and restored only with `--with-modes`, since one may be a `START`.

3,000 seeds with programs and every usual hazard compared 3.1 million outputs with the reference controller's, through 11,184 takeovers of a gateway, and none failed. The fuzzer and OSCAT were not run again, since the compiler is unchanged.

`cost_of_programs` after the port, four runs at a load of 40 to 110 on 32 cores: 300 function blocks add 41, 59, 64 and 64 µs to a cycle's median, of the 100 allowed, and a gateway's patch goes from 361 to 768 bytes as before.

## Measured again, with batches in

On 32 shared cores at a load of 110 to 190, in the dev profile.

| | Without | With |
|---|---|---|
| `cost_of_programs`, four runs: a cycle's median, µs | 151, 136, 154, 153 | 214, 189, 218, 217 |
| `baton bench --lines 4 --case kill --rounds 8`, seeds 1 to 4, in turn without and with `--programs`: the median and the worst of 128 gaps, ms | 168.6, 183 | 169.8, 184 |

So 300 function blocks add 53 to 64 µs, and 0.7% to the gap. The fuzzer ran for five minutes in each of two processes, with the examples' sources added to its seeds. It found nothing in 314,044 cases, which reached 4,585 edges.
