# A survivor leaves no stop on record

**Open. Found by** an outside test of [an earlier fix](a-blackout-leaves-no-stop-on-record.md), which misses it.

**It showed** when a token ended an outage, and the majority came back over a minute later. `SYS-STOPPED` was neither listed nor recorded.

**Cause.** Only the log's leader asks for outages, and those reach back 60 s.

**Fix.** None was tried. `keep_for_later`, in `service/recorder.rs`, should keep the outage with a survivor's other system alarms.

**Test.** None yet.
