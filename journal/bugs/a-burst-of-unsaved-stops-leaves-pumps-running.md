# A burst of unsaved stops left pumps running

**Fixed.** Test: `every_stop_of_a_burst_is_carried_out` in `stops_on_two_roads`.

**Found by** an outside test.

**How it showed.** A line drove and could not save. Of 400 stops at once, up to 80 got a plain 503, and their pumps ran on.

**Cause.** They went to the holder 64 at a time, from their first second until their deadline.

**Fix.** All go at once. See [the decision](../decisions/a-stop-has-one-identity.md).

**Why the tests missed it.** No story had more than a few stops at once.

**Cost.** Up to 6 Mbit/s to the holder, for as long as a thousand stops wait.
