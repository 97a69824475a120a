# A browser test's route misses every request of a page that has a service worker

**Showed.** `a_stop_at_a_copy_that_falls_silent_is_saved_at_another_under_its_key` failed once: the stop was saved, and its route had seen no write.

**Cause.** The test's, and that of six older stories that route requests. With the console's worker, Playwright's routes missed the write in 5 of 86 fresh pages, and a second write in each of those too. With workers blocked, they missed it in none of 103. A wrong guess: that the worker takes the page over between two requests. It had done so before the route was set.

**Fix.** A story that routes has no worker, and any other cannot route. The worker touches no call of the API, and those are what the stories are about.

**Cost.** None.
