# A blackout takes a burst's records

**Found by** reading the code.

**It shows** as saved writes with no record, and `incomplete: false`. A burst must overrun the log's ledger before any archive has synced it, and every copy must die just then.
With sound disks that leaves the time of one sync. While every archive is full or hangs it lasts, under `SYS-COPY-name`.

**Cause.** The ledger drops its oldest lines by size, whether or not an archive has them.

**Fix.** A ledger keeps its lines until a copy has marked them as archived, in a small book of their own. Writes to the ring of process alarms, which a flood overran in the same way, have such a ledger too. The state makes those lines from the write itself, so they cost no traffic.
To hold changes back until an archive has synced would have let a hung archive hold up the line.

**Tests.** `a_burst_keeps_its_records_though_every_copy_dies_before_it_has_archived_them`, and the same of a flood.

**Cost.** One entry for each 24 kB of records, or 100 changes of alarms. Lines that wait count towards the 1 MiB of all books, so on a line whose books are full they compete with the oldest records of batches.

**What remains.** The wait has a bound of 512 KiB, which is about 250 recipes, 8,000 single writes or 6,000 changes of alarms. It begins once the upgrade from 0.2.0 is finished. The system's own alarms do not wait: the log has their last 500 changes. That was `a-blackout-loses-unarchived-records`.

**Later,** process alarms [left the log](../decisions/records-are-made-where-things-happen.md), and a record of the kind `gap` came to name the changes that are lost.

**Fixed** by [a reserve for full disks, and a gap wherever no copy is sure](../decisions/no-record-is-lost-in-silence.md). The log's wait keeps its bound, so its test gave way to generated crashes of the archives.
