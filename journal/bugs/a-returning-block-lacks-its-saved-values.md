# A returning block lacks its saved values

**Found by** the simulator, once its mixed seeds drew `Edits`: seeds 31010263 and 31016140.

**How it showed.** A loop was removed and put back, and ran for a second on the file's `.MAN` of 0, though 80 was saved. In the second seed, a survivor kept an earlier file's integral time.

**Cause.** A holder corrects a state only once its own log has come as far as the state's. But a setting that a revision adds has the file's value, whatever the state's position says.
The survivor had come that far, by entries that it did not know to be committed, and those were not counted.

**Fix.** A revision marks the settings that it adds, and any holder gives such a setting the last write that it has. A survivor counts every entry that it holds.

**A wrong guess.** The judge is not told of the settings that come with a revision. Telling it changed nothing.

**Test.** `a_block_that_returns_gets_its_saved_values_from_a_holder_that_lacks_later_entries`, `a_survivor_whose_last_entry_is_not_known_to_be_saved_takes_up_a_files_new_value`, and the seeds. Only the seeds were seen to fail without the fix.

**Cost.** A snapshot has one more word for each added setting that nobody has written.
