# The audit accused a change of unit

**Found by** a reading of the code for changes of unit.

**How it showed.** After a point's unit had changed, `baton audit` called G5 broken for "a version that nobody wrote". A sensor that awaited its first reading in the new unit broke G6.

**Cause.** The audit knew no cause of a new version but a write. The simulator hid that: it dropped such a sensor's readings for good, and made up an unanswered write, which explained that value at any later version.

**Fix.** A history can record the fault `unit_changed`. Each explains one new version, of the point's last value only, and a sensor with no value until its next reading. A history with no `run` does not claim to list its faults, so there the new version is counted as excused. The simulator records the same fault.

Requiring the version to be at the revision's position would be wrong: the renewal is an entry of its own, since a stopped line's revision has none.

**Tests.** `checks/audit/tests/audit/units.rs`.

**Cost.** A client that writes a `run` must record its changes of unit. Without a `run`, a sensor that loses both value and version is no longer reported.
