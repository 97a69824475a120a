# A failed removal cannot be rolled back

**Found by** an outside test.

**How it showed.** A rack was silent while its open valve was removed. When it answered again, `rollback` was refused, so nothing could shut the valve.

**Cause.** No revision could follow until the gateways had let go of all that the last one took.

**Fix.** Only what the next text still lacks needs their word.

**Test.** `a_removal_that_has_failed_is_rolled_back_with_no_word_of_a_person`.

**Cost.** None.
