# A batch leaves the log when it is archived

## The problem

The log dropped a book's oldest lines at 256 KiB, and anybody's spare lines at 1 MiB for all. The archives took a batch two seconds after its end, and raced with that. With 22 full records, whole batches and all lots were lost with no fault.

## The options

| Option | Verdict |
|---|---|
| Larger bounds | The race stays, for more units or a failing disk |
| One mark that any copy moves, as the ledger of changes has | One disk would then have the only record |
| The log counts the copies' marks | A new operation and a new stored part |
| Each copy saves a bookmark, and any copy gives up what a majority's have passed | Chosen. An append with no lines was never sent before, so no format changes |

A mark is where the copy's first batch without a final file begins. It has that start's index too, by which the labels and signatures go with their batch.
Nothing is saved until a unit's earlier batches weigh 48 KiB, so a quiet line pays nothing, and a file that every copy has lost can still be made again for a while.

## What bounds the log now

| | Bound | Beyond it |
|---|---|---|
| Earlier batches of a unit | 1 MiB | A start is refused, by any route |
| One batch | 512 KiB | Once held, it can only be ended |
| Unsaved lines, for a halt's repeat | 10 KiB | The repeat is not taken |
| Signatures and labels of a unit | 256 KiB, or some 13,000 orders | The oldest go. Control never sees most such orders, so nothing else can bound them, and the line's records have them all |

## What it costs

The state grows with the units, by up to about 100 kB for each while the archives work. A tail of 0.4.0's log that is replayed keeps lines which that release would have dropped, so two copies may differ in spare lines until those are given up.
