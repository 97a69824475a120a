# Values go stale for a moment, ten seconds after heavy loss

**Showed.** `sensors_are_current_ten_seconds_after_heavy_loss…` failed with some `STORY_DRAWS`. On a round trip of 340 ms the sensors were current after 4 s, and in 2 of 24 runs stale again for a moment at 11 s. No release had this.

**Cause.** The leases tell the point plane of [a queue](a-burst-fills-a-deep-queue.md), but did not watch for one while the network counted as lossy. When that ended, the long round trip was new to the watch, and seemed a queue.
The copy put off its next pull by 0.7 s, and so was level with no majority for over a second.

**Fix.** The round trip is watched all the time, and only the telling stops. The same 24 runs are now current after 5.2 s at most.

**Test.** `a_long_round_trip_is_not_taken_for_a_queue_when_a_spell_of_loss_ends`.

**Cost.** None was seen.

**Tried.** Not to put off a first pull on the leases' word at all changed nothing more, here or when a round trip grows without loss, so it was left out.
