# The storms never drew seven hazards

**Found by** an outside review.

**How it showed.** Fifty thousand default seeds said nothing of pairs, revisions, changes of copies, forces, programs, watchdogs or late writes. Named together, half of the seeds were stuck on "late writes".

**Cause.** Drawing them would have told every recorded seed anew. And the recovery waited for a spare to read back, which no spare does.

**Fix.** The hazard `Mixed` draws each in one seed of three, with dice of its own, and is on unless `--basic` is given. So the recorded seeds keep their stories. A spare is calm once its stray writes have landed.

**Test.** `storms_that_mix_every_hazard_break_no_promise`.

**Cost.** None.
