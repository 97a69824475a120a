# A repeat missed a stop of the same tick

**Fixed.** Test: `a_repeat_lifts_no_stop_…` in `points`.

**Found by** an outside test.

**How it showed.** A valve was shut 30 ms after a lost write. The repeat of that opened it again, 6 times in 10.

**Cause.** A copy remembers the log once a tick, and counted the whole tick of the first try as earlier, lest a client's own last write refuse its repeat.

**Fix.** A stop of that tick counts as later. Any other write of it still counts as earlier, and so may be replaced.

**Why the tests missed it.** The tests left three ticks between the two.

**Cost.** A repeat can get 409 if its first try came within 0.1 s after a stop of its point.
