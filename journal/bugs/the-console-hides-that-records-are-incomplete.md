# The console hides that records are incomplete

**Found by** an outside test.

**It showed** as "Nothing of this kind has been recorded", of a saved write.

**Cause.** The page never read `incomplete`.

**Fix.** It marks the panel unless some copy is sure, as the command does.

**Test.** `the_records_are_marked_while_no_copy_is_sure_to_have_all`.

**Cost.** None.
