# A revision stranded a batch that had just started, or made two wait for each other

**Found by** an outside test, with no fault.

## Just after a start

**Showed.** A revision of the emulsion's recipe within 0.2 s of a start held the batch until a rollback, in 2 tries of 12.

**Cause.** The plan went into the record a kilobyte at a time, each after the last was saved. In between, only the revision had the rest.

**Fix.** Before a batch's first step, the room that is kept for the lines of six steps is free. So up to 10 KiB of the plan are entered in the start's own cycle.

**Still open** for a longer plan, as `a-huge-recipe-is-revised-at-its-start`. The longest has over 40 kB, and room for that would be copied for every unit in every cycle. Room that followed the revision's recipes would shrink in the very revision that removes one.

**Test.** `a_batch_keeps_a_recipe_that_is_revised_in_any_cycle_after_its_start`, and the one below it.

**Cost.** A start's command has the whole plan, where it had 1 kB. The first step begins sooner.

## A phase that needs more

**Showed.** X was in tank T, and Y in U. A revision added the other tank to the `needs` of a later phase of each. Both waited for good, `running`, with no alarm.

**Cause.** The banker's rule had let each take its tank on the strength of what it needed then. Only a revision that *dropped* a need was refused.

**Fix.** One that adds a need is refused too, while the unit may have a batch.

**Test.** A row of `a_revision_is_refused_that_could_make_an_unfinished_batch_forget_a_vessel`.
