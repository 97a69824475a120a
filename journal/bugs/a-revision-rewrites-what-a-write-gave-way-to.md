# A revision rewrote what a write had given way to

**Found by** a developer, by reading.

**It showed** when a survivor wrote a choice, and the majority renumbered the choices meanwhile. The write then gives way, even to a point that was never written. Its record named that point's initial value, and a copy that had been away named a later revision's.

**Cause.** The log's line holds no initial value, so the record took the present file's.

**Fix.** The record says "its initial value", with no number. The copy that makes the merge's entry cannot know which points will give way, so it would have to send the initial values of all.

**Test.** `the_record_of_a_write_that_gave_way_to_an_initial_value_is_the_same_under_any_file`.

**Cost.** That number must be looked up in the revision.
