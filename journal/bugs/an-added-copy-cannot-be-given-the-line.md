# An added copy could not be given the line

**Found by** an outside test.

**It showed** as "there is no copy d", from each older copy.

**Cause.** The router held the revision of the copy's start. Most handlers asked for the newest, but handover, drain and switch did not.

**Fix.** The router gives each request the newest.

**Test.** `a_machine_that_a_revision_has_named_can_be_drained`, which goes the same way.

**Cost.** None.
