# A dead rack is counted as feeding

**Found by** an outside test.

**It shows** as a timed dose that is short by up to its device's `watchdog_ms`, if the gateway and its rack lose their power together while the copies run. 3.3 s went in, and the record said 6. The batch holds.

**Cause.** A phase counts the time until a dead gateway's watchdog as fed, since a rack that keeps its power feeds for that long.

**No count is right in both of these.** In each, the gateway dies at time t, returns a minute later, and finds the valve shut.

1. The rack kept its power, and fed until its watchdog tripped.
2. The rack lost its power at t, and fed nothing more.

No node was talking to the rack meanwhile, and Baton reads nothing from it that tells them apart. [A blackout](a-blackout-repeats-the-end-of-a-dose.md) has the same doubt, and errs the other way.

**Not fixed.** The record could at least say that the amount is in doubt. That was not built.

**Fixed by a redesign.** [A dose is an interval](../decisions/a-dose-is-an-interval.md). No node saw the rack, so the interval is one watchdog wide, and a person says the amount.

**Test.** `a_dose_counts_no_time_after_its_rack_has_lost_its_power_with_its_gateway`, in `crates/control/tests/line/owners/timed.rs`.
