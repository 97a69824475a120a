# Two engineers gave one valve to two lines

**Found by.** An outside test of changes to a running plant.

**Showed.** Each had a copy of the plant's directory. Both commands succeeded, and the valve moved 80 times in 4 s.

**Cause.** `apply` and `line add` compared a new device with the other lines' files in their own directory.

**Fix.** They [ask the running lines](../decisions/a-change-counts-on-the-nodes-word.md). A line first saves a claim, so two commands at once cannot both win.

**Test.** `a_skid_that_one_directory_gave_to_a_line_is_refused_to_another_until_it_is_free`, `of_two_lines_that_are_given_one_skid_at_once_at_most_one_gets_it` and `a_directory_that_lacks_a_line_gives_no_line_a_device`.

**Cost.** In a plant of several lines, a new device takes two revisions, and an answer from every other line or `--isolated`.
