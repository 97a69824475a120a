# A sixth copy's birth number overflowed

**Found by** an outside reading of the code.

**It would show** as a `bdSeq` in another copy's range, or a panic in a build with checks, while a line of five has a newcomer.

**Cause.** There are five ranges of 51 numbers, chosen by the copy's place in the list.

**Fix.** The sixth shares the first's range.

**Test.** `a_sixth_copy_counts_within_a_range`.

**Cost.** Between those two copies, a late death can match a birth, one time in 51.
