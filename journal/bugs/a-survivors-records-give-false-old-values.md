# A survivor's records gave false old values

**Found by** an outside test. Two writes of one point, 20 ms apart, were both recorded as replacing the same value.

**Cause.** The old value was the one that readers saw, which leaves out writes that are on their way to the disk.

**Fix.** Those count too. If one then fails, the next record of that point takes over its old value.

**Test.** `a_survivors_record_has_the_value_of_the_last_write_that_did_not_fail`.

**Cost.** Such a failure rewrites the slips. It mends only the points that the failed write's own record would have listed.
