# A rollback froze a watch

**Found by** an outside test.

**It showed** when a written point was made a sensor, and that was rolled back. A running `baton watch` called the last reading `stale` for good, through later writes.

**Cause.** On a revised line a sensor's version begins with the revision's number, above every place in the log. A written point's is its place in the log. So the version fell, and the watch took each later one for a lagging copy's.

**Fix.** The watch compares versions only while a point keeps its kind.

**Still open:** `a-sensor-that-becomes-written-lowers-its-version`. The version itself still falls, so another client that drops lower versions freezes as the watch did. Two ways were traced, and neither was built:

- Give written points the revision's prefix too. Then every revision fails every pending `if`, unless each point remembers the revision that made it a written one. A version has no room for that beside a survivor's serial, and conditions, answers, records and backups all name it.
- Put a sensor's versions at its revision's place in the log. Era and tick do not fit in what is left, and the dormant value that a rollback brings back is still older, unless the revision writes it again.

**Test.** `a_watch_follows_a_sensor_that_a_rollback_makes_a_written_point`, which ends with the expected failure.

**Cost.** A watch prints a point once more when its kind changes.
