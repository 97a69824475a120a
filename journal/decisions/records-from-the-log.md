# Records from the log

**The choice: a write's entry carries its author. Applying it adds a line, with the old values, to a small ledger in the log's state. Each copy archives the ledgers on its own disk.**

**The problem.** Each copy appended what it was asked to a file of its own. Yesterday's setpoint meant three files on three hosts, with no old values, alarms or takeovers, and a lost disk took a third of it.
Two operators overwrote each other, and neither could learn who the other was.

| Option | Why not |
|---|---|
| Copies fetch each other's files | Built once: a second replication protocol, 5 ms/s of CPU on a line's 83, 0.9 MiB a copy, and it could lose 3 s of records |
| A second entry after each write | Twice the entries, and a saved write could lack its record |
| Everything in the state | The standard load is 4.3 million writes a day. Even a day of people's changes is more than a node should hold in memory |
| Every copy archives every applied write | By our estimate 800 MB a day at each copy, so an hour in 32 MiB, and a copy that took a snapshot would have a hole |

So writes are sorted by their token's pace. A flood runs into debt, or it would still put a record among people's every 20 s. The few bulk lines that are kept let a 412 name a program too.

**The note is a field of the request, and not a wrapping operation.** Five places match on the kind of a write, and each would have missed a wrapped one silently. Checksums chain the stored entries,
so a request without a note had to keep its bytes: the note shares the tag of the optional key.

**Takeovers and revisions are numbered by their epoch and revision,** and a numbered line lands once. So any leader enters whatever it finds lacking, and nothing has to be remembered.

**Why `changes.log` stays.** It was to be replaced. But it is documented to hold each request once, at its own copy, and programs add the copies' files up. It also has what no log can: refused, forbidden and unanswered
requests, those without a majority, and every write of a program. It is now the file of requests, and the records are the line's history. The two share the code that appends and rotates.

## What it costs

One line of three copies under the standard load, sampled by `perf` for 40 s: 15,263 samples of its seven processes. It is one run, in the development profile, on a machine with a load of over 100. Inlined code is not counted.

| Under | Samples | Share |
|---|--:|--:|
| The look each second, at every copy | 110 | 0.7% |
| Adding lines to the ledgers | 58 | 0.4% |
| Making the notes | 22 | 0.1% |
| Forces, with none standing | 12 | 0.1% |
| Archiving | 7 | 0.05% |

The archive took the load's first 600 writes, at 228 bytes each, and nothing after that. The bulk ledger held 256. By arithmetic, a write's entry grows by about 28 bytes, and full ledgers take about 0.2 MiB at a copy,
and half that under the load alone. A healthy line adds no entry of its own.

**Since replaced in part** by [records that are made once, and fetched](records-are-made-once-and-fetched.md).

**Left open then.** An action's record follows its answer, and is lost if its copy dies in between. A replaced copy does not fetch the older archive, so replacing every copy in turn leaves only what the log has. Nothing signs a record.
