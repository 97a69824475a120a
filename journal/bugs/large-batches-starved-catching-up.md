# Large batches starved catching up, and then control

**Showed.** Under 600 batches of 100 points a second, points read `stale`, a restarted copy never served, and in the end output stopped.

**Cause.** A snapshot was thrown away unless every batch that its pull had named was still among the last 16 remembered.

**Fix.** It is thrown away only if, besides, a large batch has been let go unsaved since the pull. Any other that was named has been shown.

**Test.** `every_copy_stays_current_under_a_storm_of_large_batches`, `a_restarted_copy_serves_under_a_storm_of_large_batches`.

**Cost.** None.
