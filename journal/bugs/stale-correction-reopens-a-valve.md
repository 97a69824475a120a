# A valve that its watchdog closed is reopened with no command

**Showed.** A valve stood at 66.666%, and one request was lost. After a later outage the gateway opened it to that position again.

**Cause.** The device's rounding was taken for a stray output, and the correction was repeated on every connection.

**Fix.** Only actuators that take actions or stand in the safe state are corrected. A retreat is repeated only while the output is known to stand
there.

**Test.** `a_valve_that_its_watchdog_closed_is_not_reopened_for_an_old_rounding_error`.

**Cost.** None.
