# An override that a reseed had given up opened a shut valve

**Fixed.** Test: `an_override_that_a_reseed_has_given_up_…` in `stops_on_two_roads`.

**Found by** an outside test.

**How it showed.** A copy was off while a reseed gave up a listed override. It returned, and later took the line. The valve went to 80%, no write shut it, and every copy showed 0.

**Cause.** Control only ever added to what it knew of overrides. The new branch had never had one of that point, so no snapshot or entry named it.

**Fix.** A snapshot replaces all of that, also where notices are merged for a stalled drive thread. The last halts of a point had the same flaw, and are replaced with its value.

**Why the tests missed it.** It needs a copy that misses a reseed, keeps running with an old override, and then holds the line.

**Cost.** None.
