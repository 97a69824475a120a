# A disk that was full for a second brought a revoked token back

**Found by.** An outside test under faults.

**Showed.** After a later blackout that copy was the survivor, and the token opened a valve.

**Cause.** The list was saved once, and confirmed whatever came of that.

**Fix.** A copy tries again every second, and says while it has not succeeded. A revocation is not confirmed until then.

**Test.** `a_revocation_is_confirmed_only_once_every_disk_has_it_and_a_disk_is_tried_again`.

**Cost.** None.
