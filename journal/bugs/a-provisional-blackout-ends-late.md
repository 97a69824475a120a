# Output is late when a provisional majority is completed after a blackout

**Showed.** Seed 60001509. One copy and the gateways had been back from a blackout for 3 s when a second copy started. The gateways were ready 2.2 s later, and driven after 2.6 s.

**Cause.** Two waits followed that copy's silence. It gave the third copy half a second to answer, as it does unless the gateways complain. They could not: a rebooted gateway [must first hear most copies](an-image-can-hide-a-generation.md).
And the line was set to `wait`, so the candidates then gave a holder 300 ms to answer the complaints, though there was none.

**Fix.** A copy that finds a voter at work, and hears only gateways that are still starting, takes the line to stand still for want of it. And gateways that have obeyed nobody since they started get no such patience.

With 3 of the first 5 `STORY_DRAWS`, a run on slow clocks still took 2.006 s. The gateways became ready just after a scan, and said so only with the next.
A gateway that needs a new era, and hears only copies that have restarted, now complains as soon as it is ready (`it_does_not_wait_for_the_gateways_next_scan`).

**Test.** `a_provisional_majority_that_is_completed_late_after_a_blackout_drives_within_two_seconds`, which took 2.1 s, and `a_late_provisional_majority_on_slow_clocks_that_is_set_to_wait_drives_within_two_seconds`, which took 2.7.

**Cost.** The second copy waits 50 ms for the third, and not 500, if the first has waited already. So it may be `provisional` for a moment where it would have been `serving` at once.
