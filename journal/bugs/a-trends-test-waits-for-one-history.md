# A trend's test waits for one history, and the page asks another

**Found by** a run on a fresh clone, on a busy machine: `history_fills_the_hole_in_a_trend_whose_browser_was_cut_off` gave up waiting for its hole to be filled.

**Cause.** The test's, by reading. It set a flow to 120, and back as soon as the first copy's history had that. But the cut makes the page doubt that copy, so it asks another. Each history samples for itself, once a second, and one that is a little late misses so brief a value, as the guide says it may.

**It was not reproduced,** in 30 runs at a load of 70 to 90, or in 9 beside busy loops on three cores. We first suspected the page's estimate of the time, but that allows for a late answer.

**Fix.** The test waits until every history has each value.
