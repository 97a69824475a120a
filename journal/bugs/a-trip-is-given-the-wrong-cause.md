# A trip is given the wrong cause

**Found by** an outside test that engineered a line as a user would.

**It showed** in two ways. A transmitter failed at 1 bar, and the first-out said `PRESSURE > 8`. And a revision that put another interlock first made a standing trip blame that one.

**Cause.** `.TRIP` had one number for each place in the list of interlocks, and nothing else.

**Fix.** A bad reading has numbers of its own, from 50. The state remembers which interlock the number names, and control renumbers a standing trip in its first step under a new list.
To have `baton apply` rewrite the value would have missed a trip that came between the plan and the revision.

**Test.** `a_first_out_tells_a_bad_reading_from_a_met_condition_and_follows_its_interlock_through_revisions`.

**Cost.** Two words of state for each motor. Logic that compares `.TRIP` with 10 no longer matches a trip by a bad reading.
If control loses its state between a revision and its first step under it, the trip [names no interlock](history-names-a-trip-before-it-is-renumbered.md). Its record has the true cause.
