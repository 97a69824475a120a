# History forgot what a state was called

**Found by** an outside test.

**It showed** when a revision inserted a member in an output's enumeration. History had 1 and then 2 for a value that was Acid throughout, and 1 now meant Salt. A trip's number changed its meaning with the motor's interlocks in the same way.

**Cause.** History kept units, and not names.

**Fix.** A point that has names and no unit is fed with its names in the unit's place, so they are saved, merged and mended as units are, in the same files. The answer parts them again, as `states`.

That alone recorded one second of "Salt": a copy takes a revision up a moment before the gateway does, and showed the old number under the new names. So an output whose members are renumbered has no value until control gives the next, as with a new unit.

**Tests.** `history_keeps_the_names_that_values_had`, `an_outputs_old_number_is_not_shown_under_other_members`.

**Cost.** Each file has those names once for each such point, before compression.
