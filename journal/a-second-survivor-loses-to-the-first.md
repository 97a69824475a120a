# A second survivor's write loses to the first one's

**Showed.** A and C save a write that B misses. C becomes a survivor, takes a second write, and dies. The gateways restart, and B becomes a survivor and takes a third. When all are back, they show the second.

**Cause.** A survivor [counts in the gap above the newest write that it holds](a-survivors-write-replaces-a-later-saved-one.md). C's gap is a step above B's.

**Fix.** None. C's write must outrank the saved one, which it had seen. B's must give way to that, because no node can tell it from one saved later. So in any fixed order, B's is below C's.

**Tried.** On paper, a gap for each point. That would spare the points that the missed write did not touch, but control relies on counters that rise across all points.

**Test.** `a_second_survivors_write_replaces_the_firsts_even_if_it_has_missed_a_saved_one`, which is expected to fail.

**Cost.** None.
