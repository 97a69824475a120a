# A reseed lost a running copy's write

**Found by** an outside test, which moved the copies of a line with `restart = "provisional"` and reseeded it. The copy with the newest disk ran, 5 ms away. Its saved write was lost, and a shut valve opened.

**Cause.** Such a line stopped waiting for the copies that it heard once it had had no leader for two leases. That is always so before a reseed, which then took the first majority to answer.

**Fix.** [The setting is gone](../decisions/no-provisional-restarts.md), and that rule with it. A reseed waits for the log of every copy that runs.

**Test.** `a_provisional_file_is_refused_with_the_step_to_take_and_a_saved_one_still_opens`.
