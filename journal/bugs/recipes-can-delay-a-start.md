# Recipes can delay a start

**Open.** A story kills the holder of five copies on the congested network, beside a restarted gateway and a copy that was cut off, while a recipe of 5,000 points comes every 300 ms. It has 800 seeds, and each must drive that gateway within 2 s.

After [fewer wake-ups for a write](../decisions/who-wakes-for-a-write.md), seed 349 takes 2.013 s. The fault is older than that change: with draws 1 to 5, one run in 4,000 is late both with it and without (draw 3, seed 556, 2.204 s).

In seed 349 the new holder has its lease after 0.82 s, and drives the other gateway at once. The restarted one has no state, so its start needs the saved settings, and it gets only holds for another 1.1 s.
No write is answered as saved until 2.17 s. We infer that the log's own recovery, behind the recipes, is what it waits for. That was not traced further.

Taking the change back would have made the story pass and left the bug, so it was kept. All 800 seeds still run against the same limit, and 349 is expected to fail.
That test rests on its draws, so a change of traffic may move it. It needs a story with the losses placed by hand.

**Tried.** Two ways to [send fewer recipes twice](a-recipe-can-travel-twice.md), in case those crowd out the recovery. With a writer that turns to no further copy, seed 349 still takes 2.013 s. With a holder that fetches later, it takes 2.103.

The draws have moved twice since. After the second time, one run in about 17,000 was late, by 0.19 s, and the test now has that one. So it is rarer than it was, for no traced reason.

One more byte in each command then moved that run too, so the bug has no failing test. Nothing was done that would fix it. Its losses could not be placed by hand, since what the start waits for has not been traced.
