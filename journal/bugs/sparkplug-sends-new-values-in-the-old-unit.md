# Sparkplug sent new values in the old unit

**Found by** an outside test.

**It showed** as a good 0.5 kg, in about half of the revisions from kg to t.

**Cause.** The copy's watch followed the revision before the adapter did.

**Fix.** Each event names its revision, and nothing is published until the adapter has that catalog. See [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `a_sparkplug_host_is_told_a_new_unit_before_any_value_in_it`. It pauses the adapter through each revision. Earlier versions, which left the race to timing, passed without the fix.

**Cost.** Data pauses while the catalog is fetched.
