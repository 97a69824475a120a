# A blackout takes a burst's records

**Open. Found by** reading the code.

**It shows** as saved writes with no record, and `incomplete: false`. A burst must overrun the log's ledger before any archive has synced it, and every copy must die just then.
With sound disks that leaves the time of one sync. While every archive is full or hangs it lasts, under `SYS-COPY-name`.

**Cause.** The ledger drops its oldest lines by size, whether or not an archive has them.

**No fix was built.** Two were weighed. Holding changes back until an archive has synced would let a hung archive hold up the line. Keeping lines in the ledger until a copy reports them archived needs a new entry in the log, and still a bound.

**Test.** `a_burst_keeps_its_records_though_every_copy_dies_before_it_has_archived_them`, which is expected to fail.
