# A sound new rack spoils a planned switch

**Found by** an outside test.

**How it showed.** `baton switch` came while a revision that added a sound rack was being applied. It was refused with "it reaches fewer devices" in 5 runs of 48, on two builds, and in 3 of those the pair switched all the same.
A second later it was refused in none of 12.

**Cause.** By reading: a spare counts a new device as failed until its first answer, so for that moment it seems worse than the writer.

**Fix.** A device that either gateway has yet to try [counts for nothing](../decisions/a-pair-switches-on-proof.md). And once an order to give way has left, `baton switch` refuses only after the writer has gone on without it.

**Test.** `a_device_that_a_revision_adds_does_not_count_against_a_spare_that_awaits_its_first_answer`.
