# History

**The problem.** A trend showed only what its page had seen. After an upset in the night, nobody could see what a loop had done.
The aims were: every point, no hole when a machine is lost, two bytes a sample, a day of ten points in 200 ms, a quarter more cores, and no cycle delayed.

A first design was built and never shipped. It met all but the cores: on sixty lines it took 16.5 for 8.3, and slowed writes. This one keeps its files and its mending, and replaces how seconds get into them.

## Where it runs

| Option | Why, or why not |
|---|---|
| Inside each copy | A full or slow disk, a large query or a bug would share a process with the lease |
| One history for the line | A third of the cost, but its machine's loss is a hole, and its disk's loss is the whole past |
| Replicated by a majority, like setpoints | Thousands of samples a second through the log, for data that all copies already see |
| **One beside each copy, each recording for itself** | Built. They exchange nothing until one has missed something |

It is a subcommand of `baton`, and not a program of its own like the other adapters, because `cargo run --release -- up` builds only `baton`.

The copy passes `POST /v1/history` on over loopback, without reading or compressing the answer. So tokens, rates, TLS and the two networks apply as they are, and no port has to be configured.
Histories reach each other the same way, through each other's copies. The price is that a history cannot lend while its copy is down, and a copy cannot answer while its history is.

## What it costs, and why so much less

The first design did work for every *point* each second. This one does work for every *change*, and 3,000 of a line's 50,000 points change in a second.

| Each second | The first design | This one |
|---|---|---|
| The copy | read and sent all 50,000, in about 4 ms | keeps a bookmark of each block of 32 points, and reads those that have moved, and the written ones |
| Saving | wrote a whole file every 5 s, with every name and value, and merged twice | appends the changes to a journal, and orders that by point once, after ten minutes |
| Reports to the copy | five | one |
| Asking the other histories | every 2 s | once a minute, or after a hole |
| When | every line at the whole second | each line up to 200 ms before it, and the ordering within two minutes, by chance |

These were made together, so none was measured by itself. A watch was no option: it is JSON, looks at every point, and leaves some seconds without a sample.
The feed has one reader and no queue. Each answer has a number, and a request that quotes any other gets everything, which covers a lost answer, a restart and a revision alike.

All figures are from the test build, on 24 cores with 100 to 200 tasks waiting, which inflates every one. `baton bench --lines 2 --case steady,kill --seconds 30 --rounds 6`, once each way, side by side:

| | Cores | MiB | Lost cycles | Write p50 / p99, ms | Gap after a kill, p50 / worst of 12, ms |
|---|---|---|---|---|---|
| Without | 0.325 | 69 | 0 | 7.6 / 28 | 131 / 154 |
| `--history` | 0.351 | 140 | 0 | 7.3 / 27 | 107 / 141 |

That is 13 ms a second for a line, or 8%. Such a short run seals nothing. Over 17 minutes with no clients, a line took 16 to 18 ms a second more than its twin's 65, half in the copies and half in the histories.
No one function stands out in either. Sixty lines were not measured.

## One operation

Everything is a *source*: some seconds, each with a grade, and series in the order of their names. A journal is one, a segment is one, and so is a *merge* of others, which takes each second from whichever saw it best.
Sealing, mending and answering are each a merge with another window. Whole seconds make the histories' records interchangeable. The grade is the share of points that were not stale, so it also covers a copy that has lost one gateway.

A file has its own names and first values, and a revision carries points by name too, so it needs no handling: a point that a source lacks is unknown for those seconds. That costs about 110 kB a file.
It is also the least that a mended hole costs the network, so mending waits for 5 s of steady sight, and is paced. Meanwhile an answer borrows only the points that it needs.

Retention counts recorded seconds. By the calendar, one wrong step of a clock would delete everything.

## Bytes

The simulated sensors' noise fills about 18 bits, so no lossless code could reach two bytes. Sensors are therefore rounded to a ten-thousandth of their span or finer, and nothing else is.
Only changes are stored, and `scripts/measure-history` counts only those: not the repeats that an answer gives for a still sensor, nor first values.

One period had 1,825,504 changes in 3,526,590 bytes: **1.93 each**, or 484 MiB a day. Steps of value are 62% of that and gaps of time 30%. The first design's notes say 1.63 for the same columns, and the difference was not traced.

| Tried on that file's columns, with Python's zlib | Gain |
|---|---|
| Looking only for runs, and not for other repeats | 3%. Taken for numbers; it would double the names |
| Huffman codes alone | 1.5% of the steps, and twelve times the qualities |
| Each step's low byte apart from the rest | 0.2% of the steps more. They are noise |

A journal takes about as much for each change, so a young history is above two bytes only by its first 110 kB. `pco` was not tried.

## A day of ten points

A block is inflated whole for the sake of one point, and that is the largest part of the time. The day is one real period 144 times over, from the page cache, through a copy, 21 times, on the same crowded machine:

| Median, ms | Every second: 864,000 samples, 25 MB | As the console asks, 2,400 a point |
|---|---|---|
| Four threads, and every column parsed whole | 241, and 208 in another run | 152, 133 |
| **Five threads, names borrowed, and parsing stops at the last point wanted** | 166, worst 251 | 77 |

A cold disk was not measured, nor was gzip, which a client on another machine can ask for.

## Tried by hand

A copy that was cut off for 8 s answered `stale` for that time, and `good` 2 s after the cut healed. A history on a file system of 700 kB kept its last half minute, said so, and still answered for all 141 s by borrowing.

## Left out

Actuators have no history, only their loops' outputs and their motors' states. Only gateways know where they stand, and a copy asks them only while a client looks; the gateways' logs have every command.
The first design's export to VictoriaMetrics and its history over OPC UA were not brought over.
