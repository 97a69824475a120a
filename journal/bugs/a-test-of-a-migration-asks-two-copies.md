# A test of a migration asks two copies

**Found by** a full run of the tests.

**How it showed.** `a_lock_out_outlasts_the_migration_and_a_survivors_start_starts_nothing` found no value for a motor's state, in 12 runs of 36 on a busy machine.

**Cause.** It waited until one `baton get` showed computed values, and then expected them of the next, which may ask another copy. In eight timed starts one copy had them 0.1 s after the others, and none lost them again.

**Fix.** It waits at each copy, and holds each to the same values.

**Test.** The same.

**Cost.** None.
