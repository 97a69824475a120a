# A row of OPC UA writes cost its stop

**Found by** an outside test of [the attempt to keep a connection's writes in order](an-opc-ua-stop-passes-its-start.md). No release had this bug.

**How it showed.** On disks that took 100 ms to sync, a stop behind 76 setpoints that were sent without waiting was refused as too old in 2 rounds of 4. It never had been.

**Cause.** The row went one at a time for a quarter of its second. The stop then queued behind all the rest for one of its user's 16 calls to the copy. About 65 writes were begun in time, where 80 or more had been.

**Fix.** The attempt was undone.

**Test.** The project has none of its own for this. The finder's script, on real processes with slow disks, is sound again: the pump stopped in 4 rounds of 4.

**Cost.** The bug that the attempt mended was open again, until [writes were numbered](../decisions/a-clients-writes-keep-their-order.md).
