# A start that is not taken stands

**Found by** an outside test, on real processes.

**How it showed.** The next batch's `.START` was written while one ran. It was never carried out, and the point kept its value.

**Cause.** Control ignored it with no reply.

**Fix.** It takes the write back, as it does any other order that it drops.

**Test.** `the_first_of_two_recipes_starts_and_a_start_that_is_not_carried_out_is_taken_back`.

**Cost.** None.
