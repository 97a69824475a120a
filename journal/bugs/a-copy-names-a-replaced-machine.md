# A copy named a replaced machine

**Found by** an outside test.

**It showed** as the old address in `GET /v1/plant`.

**Cause.** The share's `plant.json` was preferred even for the copy's own line.

**Fix.** That line's entry comes from the running revision.

**Test.** `a_copy_lists_its_own_line_as_it_runs_whatever_its_share_says`.

**Cost.** None.
