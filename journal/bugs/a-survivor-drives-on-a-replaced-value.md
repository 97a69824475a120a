# A survivor drove on a replaced value

**Found by** an outside test. A survivor still followed the log. Two writes were saved in quick succession, and its valve stayed at the first. Seed 11036421 was the mirror: an earlier entry undid the survivor's own write.

**Cause.** Control got entries at once, but heard only at the next tick what they did to the values that lay over them. A step between the two took the wrong one and passed the entry, and a survivor corrects no state.

**Fix.** The entries come with the values that they end (`Writes::lifted`). A value that they do not end hides them. Hiding alone mends the seed, but then loses a later entry for good. So did our first try, which went by what readers get: they keep a beaten write until it is judged.

**Test.** `a_survivor_drives_on_the_later_of_two_writes_that_are_saved_in_quick_succession`, and `a_survivors_write_is_not_undone_by_an_earlier_entry_that_is_committed_afterwards`.
