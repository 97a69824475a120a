# History ignores a time's offset

**Found by** an outside test.

**Showed.** `--until` with a fraction and `+02:00` was taken as UTC.

**Cause.** The lenient parser skipped whatever followed a fraction.

**Fix.** A parser of RFC 3339. A time with no zone is in UTC, as before.

**Test.** `a_time_is_understood_with_its_offset`.

**Cost.** None.
