# A condition passed in another unit

**Found by** an outside test.

**It showed** as a conditional write of 110 °F that was saved as 110 °C.

**Cause.** A change of unit left the version alone.

**Fix.** The revision saves the number again, and a write may name its unit with `as`. See [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `a_write_that_was_meant_in_the_old_unit_is_refused`.

**Cost.** See the decision.
