# A revision of many points stalls writes

**Found** by an outside test of the limits. A revision added 240,000 written points. `apply` succeeded, and for 28 s the new points could not be written.

**Cause.** Names were declared 2,000 to an entry, and after each entry every copy looked up all the line's names again, and all its values' fits.

**Fix.** A copy takes just the registers that an entry has added, if they are the next that it awaits, and looks at the whole line once, at the end. That alone gave 3 s on a busy machine.
An entry now has 64 kB of names, however many that is, which gave 2 s. A write to an old point took at most 0.2 s meanwhile, where it had taken 0.5.

**Left.** `apply` does not wait for those 2 s. A write that comes in them is told to try again.

**Test.** `registers_that_are_declared_in_parts_are_taken_without_a_look_at_the_rest`.
