# A removed line is not seen safe

**Found by** reading the code.

**How it showed.** `line remove` succeeded with a valve open, behind a pair or a gateway on another machine.

**Cause.** Its only proof was a mark on a single gateway's disk.

**Fix.** For the rest it reads the devices itself, and writes nothing. It waits only for a watchdog with a heartbeat, since its reads could feed any other. Simulated racks, and gateways that never started, are left out.

**Test.** `a_paired_line_is_removed_only_once_its_watchdog_has_tripped`, and its neighbour for another machine.

**Cost.** Where the command cannot reach the devices, it needs `--isolated`.
