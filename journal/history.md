# History

**The problem.** A trend showed only what its page had seen. After an upset in the night, nobody could see what a loop had done.
The aims were: every point, no hole when a machine is lost, two bytes a sample, a day of ten points in 200 ms, and no cycle delayed.

## Where it runs

| Option | Why, or why not |
|---|---|
| Inside each copy | A full or slow disk, a large query or a bug would share a process with the lease |
| One history for the line | Its machine's loss is a hole |
| Replicated by a majority, like setpoints | Thousands of samples a second through the point plane, for data that all copies already see |
| **One beside each copy, each recording for itself** | Built. They exchange nothing until one has missed something |

It is a subcommand of `baton`, and not a program of its own like the other adapters, because `cargo run --release -- up` builds only `baton`. It brings no new library.

The copy passes `POST /v1/history` on over loopback, without reading or compressing either body. So tokens, rates, TLS and the two networks apply as they are, and no port has to be configured.
Histories reach each other the same way, through each other's copies. The price is that a history cannot lend while its copy is down, and a copy cannot answer while its history is.

## Snapshots, not a watch

A watch of 50,000 points looks once in ten beats of *at least* 100 ms, so some seconds would have no sample, and a value could be two seconds older than its time. It also ends when the catalog changes.
A snapshot is asked for at the whole second, is binary, and brings the names whenever they have changed. Whole seconds make the copies' records interchangeable, which is what makes mending simple.

## One operation

Everything is a *source*: some seconds, each with a grade, and series in the order of their names. A snapshot in memory is one, a file is one, and so is a *merge* of others, which takes each second from whichever saw it best.
Saving, compacting, mending, exporting and answering are each a merge with another window. There is no separate log to replay: a small file is written every 5 s, and merged by the minute and then by ten.

The grade is the share of points that were current. It replaced a first idea, a flag for "cut off", and also covers a copy that has lost only one gateway.

A file has its own names and first values, so a revision needs no handling at all: a point that a source lacks is unknown for those seconds. That costs about 150 kB a file, which is why short files are merged.

Retention counts recorded seconds. By the calendar, one wrong step of a clock would delete everything.

## Bytes

Gaps between samples, qualities and steps of value go in columns of small integers, and each column through zlib, which the program had already. `pco` would suit the values, but it would add to the first
build, and a point that changes once a minute gives it too little to work on. It was not tried here.

The simulated sensors' noise fills about 18 bits of a single-precision number, so no lossless code could reach two bytes. Sensors are therefore rounded to a ten-thousandth of their span or finer, and nothing else is.

Only *changes* are stored, and the figures count only those: not the repeats that an answer gives for a still sensor, nor each file's first values. One period of the generated line has 1.8 million.
A block is inflated whole for the sake of one point, so its size trades bytes against time. These are for one thread, in the test build, with twice as many tasks waiting as the machine had cores:

| Samples in a block | Bytes for each change | Reading a day of ten busy sensors, ms |
|---|---|---|
| 6,000 | 1.61 | 287 |
| **3,000** | 1.65 | 207 |
| 1,500 | 1.74 | 183 |

The first build had 6,000 and one thread, and took 390 ms through the API, so it missed. Smaller blocks alone could not mend that, since each has code tables to build. The points are now shared among four threads.
`scripts/measure-history` measures the whole way, through a copy:

| On the same crowded machine, 21 times each | Median, ms | Worst |
|---|---|---|
| Every second of a day of ten points: 864,000 samples, 25 MB | 162 | 190 |
| The same day as the console asks for it, 2,400 samples a point | 103 | 138 |

That run had 1.63 bytes for each change, and 410 MiB a day. Its day is one real period 144 times over, and the files are in the page cache. A cold disk was not measured, nor was gzip, which a client can ask for and which takes longer.
While one thread wrote all the JSON, the first row was 340 ms. The last ten minutes take more room than that until they are merged, so a history that is only minutes old is well above two bytes.

## What it costs

Two lines of three copies, `baton bench --lines 2 --case steady,kill --seconds 30 --rounds 4`, twice each way, in the test build, on a machine with no core to spare:

| | Cores | MiB | Lost cycles | Gap after a kill, p50 / worst, ms |
|---|---|---|---|---|
| Without | 0.163, 0.159 | 52, 52 | 0, 0 | 127 / 131, 119 / 126 |
| `--history` | 0.332, 0.298 | 128, 137 | 0, 0 | 126 / 136, 119 / 125 |

So history about doubles what a line takes, which is why `up` does not turn it on for sixty. Three fifths of the extra time is the histories' own, and the rest is the copies reading 50,000 points a second.
At first a snapshot held the point thread for all of that, about 4 ms. It now gives way to writes after each 5,000 points, so a batch can show in history over two seconds.
On sixty lines and one machine, [it also slows writes and lengthens the gap](sixty-lines-with-everything.md#programs-and-history).

## What was tried by hand

The tests lose machines and disks, freeze processes and fill `disk_mib`. Three cases were run once by hand. A copy that was cut off for 10 s answered `stale` for that time, and `good`
2 s after the cut healed. A history on a file system of 1.2 MB kept its last 30 s, and said so. A fourth copy, added to a running line with TLS, got a history that had the time before it existed.

## Exporting

VictoriaMetrics acknowledges samples some seconds before they are on its disk, so "resend from the last acknowledgement" leaves a hole after `kill -9`. A fixed overlap is not enough either: while the export
catches up, five seconds of sending are many minutes of data. So the position is a series in the server itself, and only ever names what that *life* of the server acknowledged 15 s before. Any history can
go on from it, and none keeps anything about the export on its disk.
