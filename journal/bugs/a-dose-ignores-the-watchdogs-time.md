# A dose ignores the watchdog's time

**Found by** an outside test.

**It showed** with `watchdog_ms = 8000`, and a gateway that was down for 10 s. The valve was open for 16.9 s, and the record said 12.

**Cause.** Control took the safe state to come after `hold_ms`, whoever gave it.

**Fix.** After a gateway's restart or hang, and behind a pair, it goes by the watchdog of each actuator's device. So do programs.
A hang looked to control like a cut link, so a read-back now says how late the safe state came. A gateway that dies is taken to have died at its last scan.

**Test.** `a_dose_counts_the_time_until_a_dead_gateways_watchdog`, in `crates/control/tests/line/owners/timed.rs`.

**Cost.** Four bytes in such a read-back, under protocol 15.
