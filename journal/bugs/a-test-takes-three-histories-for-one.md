# A test of the migration takes three histories for one

**Found** by a developer, when `a_plant_of_0_4_that_was_stopped_in_a_batch_has_all_that_it_had` failed once on a busy machine. The first sample of a weight read 0.1 before the migration, and 0.0 after.

**Cause.** The test, as far as one failure can be traced. Each copy's history samples the sensor by itself, and `baton history` gives the first whole answer, from whichever copy. The simulated weight has noise. On an idle machine the three histories of 0.4.0 agreed in all of 20 seconds. With one of them held up for parts of each second, it had 0.0 for the others' 0.1 in 2 of 21.

**Fix.** Both tests of a migrated history ask every copy, before and after. Each copy's first sample must be one that a history had recorded, at the same second and with the same value, and no later than their first ones.
