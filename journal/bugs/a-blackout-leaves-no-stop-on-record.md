# A blackout leaves no stop on record

**Found by** an outside test.

**It showed** as no `SYS-STOPPED` after every node had been down. Behind a pair, no alert of a gap fired either.

**Cause.** Outages came from the gateways' memory, and alerts from counters. A blackout wipes both.

**Fix.** A copy that sees commands come to a section just as control loses its memory there takes that for the end of a gap. It sets a gauge for five minutes, and records a stop if no section was spared. A lone gateway's telemetry gives the length, from its log. A pair's logs cannot, so that record names none. To put the log's gap into the gateway's first tenure would have blamed a takeover for one gateway's long absence.

**Test.** `a_blackout_is_on_record_as_a_stop_and_the_first_start_is_not`, and a case in `monitoring/alerts.test.yml`.

**Cost.** A restart of every node counts as a stop, even if it takes under 2 s.
