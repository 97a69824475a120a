# A rollback froze a watch

**Found by** an outside test.

**It showed** when a written point was made a sensor, and that was rolled back. A running `baton watch` called the last reading `stale` for good, through later writes.

**Cause.** On a revised line a sensor's version begins with the revision's number, above every place in the log. A written point's is its place in the log. So the version fell, and the watch took each later one for a lagging copy's.

**Fix.** The watch compares versions only while a point keeps its kind.

**The version itself fell too,** so another client that drops lower versions froze as the watch did. Two ways were traced, and neither was built:

- Give written points the revision's prefix too. Then every revision fails every pending `if`, unless each point remembers the revision that made it a written one. A version has no room for that beside a survivor's serial, and conditions, answers, records and backups all name it.
- Put a sensor's versions at its revision's place in the log. Era and tick do not fit in what is left, and the dormant value that a rollback brings back is still older, unless the revision writes it again.

So a revision may no longer move a tag to or from the written kind. Only the move to it lowers a version, but the other could then not be rolled back, and a new tag costs least while the change is being planned.
A removal and an addition would get round that, so each deed remembers the last 5,000 runs of readings that have left. It knows of none that left under an earlier release.

**Test.** `no_revision_makes_a_sensor_a_written_point_even_by_way_of_its_removal`.

**Cost.** A watch prints a point once more when its kind changes.
