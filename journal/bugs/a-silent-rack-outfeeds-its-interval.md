# A silent rack outfeeds its interval

**Found by** reading the code.

**How it showed.** A rack with no `watchdog_ms` was silent for 12 s, with its valve open. The record said that the dose had fed for at most 3 s more, and refused the true answer.

**Cause.** A watchdog that the file did not state was taken to be `hold_ms`. Such a device may have a longer one, or none.

**Fix.** Its doubt now grows until it answers. A safe state that only its watchdog can have given is doubt too, where it was counted as exactly `hold_ms`.
A line that is entered while a device is silent, as by an abort, also stopped at the doubt so far. It now allows for what the feed may yet give.
A device that misses the abort itself gets one more line, after the batch's end. With no bound to wait for, a quench's end would have waited for ever, so it now waits only for its tolerance.

**Test.** Three stories in `owners/recounts.rs`, and two racks in three of `owners/feeds.rs`.
