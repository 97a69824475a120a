# A copy with stale values had the best `ServiceLevel`, and no alarm

**Showed.** A holder whose disk was full showed an old setpoint, and had level 255, so OPC UA clients went to it. With every disk full no write was saved, and the levels were 255, 250 and 250.
No `SYS-` alarm stood, and no alert covered a stale copy, a blocked port or a gateway's disk. Only `baton status` said `degraded`.

**Cause.** The level and the alarms went by the copy's state, and by whether it hears a majority.

**Fix.** A copy is *impaired* once its disk has failed or hung, or it has served stale values beside a majority, for 2 s without a break. It then has level 100, and raises `SYS-COPY-name`.
Only that copy knows, so the console gathers this alarm from every copy, and the plant's page asks a line's copies in turn. The alert `BatonCopyDegraded` covers whatever a serving copy waits for.

**Test.** `a_copy_whose_disk_hangs_has_a_lower_service_level_than_the_others`, the tests of [the alarm list](a-stale-copy-says-no-alarms.md), and a story in `monitoring/alerts.test.yml`.
Under writes, 40 s of 10% loss, a takeover, a survivor and the majority's return impaired no copy.

**Cost.** A new level, alarm and alert, and the field `is_impaired` for adapters. The plant's page can take one round for each copy to find the alarm.
