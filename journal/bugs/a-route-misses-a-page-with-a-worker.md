# A browser test's route misses every request of a page that has a service worker

**Showed.** `a_stop_at_a_copy_that_falls_silent_is_saved_at_another_under_its_key` failed once: the stop was saved, and its route had seen no write.

**Cause.** The test's, and that of six older stories that route requests. With the console's worker, Playwright's routes missed the write in 5 of 86 fresh pages, and a second write in each of those too. With workers blocked, they missed it in none of 103. A wrong guess: that the worker takes the page over between two requests. It had done so before the route was set.

**Fix.** A story that routes has no worker, and any other cannot route. The worker touches no call of the API, and those are what the stories are about.

**Cost.** None.

## And the first request after a page's first route

`a_number_is_refused_if_its_unit_changed_while_it_was_on_its_way` then failed once, at a load of 220 on 32 cores. The page showed the new setpoint in the old unit, so the write had passed the route that was to revise the line.

A bare page that sends at a key's press, with no worker, showed the same at that load: 5 requests of 600 passed a route that had just been set. With another route there since before the page loaded, none of 600 did.
So Chromium begins to intercept a little after Playwright says that it has. Every routed page now gets such a route. The stories' steps and assertions are unchanged. The failure did not come again in 13 runs of the story itself, so that it was this is inferred.
