# A recipe stalls on a congested network, or comes twice

**Showed.** `a_recipe_is_saved_on_every_named_network_and_goes_to_each_copy_about_once` failed with some `STORY_DRAWS`: once with 49.6 kB for each copy, and once because the write failed. Of 900 such writes on the congested network, 4 failed.

**Cause.** A paced sender took one late receipt, or two lost pieces, for a queue, and rested for 400 ms each time. And a copy that had had no piece for 500 ms took the writer for gone, and pulled the whole recipe from another.

**Fix.** A heartbeat that was sent after a piece, and is echoed within 150 ms, shows that the piece is in no queue. That frees its place in the window, and ends a rest. A copy that has part of a message waits a second for more before it pulls.
None of the 900 then failed. Two still took 49 to 50 kB for each copy, so the story can fail with about one set of draws in 40.

**Test.** `pieces_that_something_later_has_overtaken_are_in_no_queue`, `a_spell_of_loss_in_the_middle_of_a_recipe_does_not_have_it_pulled_from_another_copy`.

**Cost.** If a writer dies after its recipe is saved, a copy that has only part of it fetches it half a second later.
