# A survivor's shelf passed for saved

**Found by** an outside test. At a survivor, `baton shelve` and `baton acknowledge` did not say that their change was unsaved.

**Cause.** They ignored the answer's `saved`.

**Fix.** They say `NOT SAVED`, as `baton set` does.

**Test.** `an_acknowledgement_and_a_shelf_at_a_survivor_say_that_they_are_not_saved_and_so_do_their_records`.
