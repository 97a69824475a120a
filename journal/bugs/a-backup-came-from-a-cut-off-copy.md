# A backup came from a copy that was cut off

**Showed.** The operator's machine reached only a cut-off copy. With 70 saved, `baton backup` wrote 10 and reported success, and a restore of 10 said that nothing differed.

**Cause.** The commands went by the copy's state, which stays `serving`. Going by the readings' quality would not have been enough: a copy takes a while to notice a cut, and even a connected one shows a write a moment after it is saved.

**Fix.** A read can ask for `confirm`, and the copy then makes a quorum read first. `backup` and `restore` use a copy that has just done so, or fail. `get` falls back on any copy, warns, and calls its values `stale`.

**Test.** `a_copy_without_a_majority_gives_no_backup_and_the_last_good_one_is_left_alone`, `a_backup_from_a_copy_that_took_no_part_in_a_write_has_it_a_moment_later`.

**Cost.** One more field in the API, and one more round trip for those three commands. They may wait 4 s for silent copies if none is `serving` with a majority. A line with neither a majority nor a survivor gives no backup.
