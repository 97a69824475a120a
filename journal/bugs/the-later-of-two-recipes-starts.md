# The later of two recipes starts

**Found by** an outside test, on real processes.

**How it showed.** Starts of two recipes were saved within a cycle, and the second ran.

**Cause.** Control went by the order of the file.

**Fix.** It goes by the order of the log.

**Test.** `the_first_of_two_recipes_starts_and_a_start_that_is_not_carried_out_is_taken_back`.

**Cost.** None.
