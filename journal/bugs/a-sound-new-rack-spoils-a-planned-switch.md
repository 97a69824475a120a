# A sound new rack spoils a planned switch

**Open.**

**Found by** an outside test.

**How it showed.** `baton switch` came while a revision that added a sound rack was being applied. It was refused with "it reaches fewer devices" in 5 runs of 48, on two builds, and in 3 of those the pair switched all the same.
A second later it was refused in none of 12.

**Cause.** By reading: a spare counts a new device as failed until its first answer, so for that moment it seems worse than the writer.

**Fix.** None was tried, since the release's code was frozen. Counting the device as untried at the spare [has done harm](a-dead-new-rack-stalls-its-neighbour.md).
Meanwhile, see in `baton status` which gateway writes, and switch again if need be.

**Test.** `a_device_that_a_revision_adds_does_not_count_against_a_spare_that_awaits_its_first_answer`, which is expected to fail.
It holds back the spare's answer, and compares the two accounts as the refusal does. It does not cover the switch that follows a refusal.
