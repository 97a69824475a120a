# An apply counts a copy that no longer votes

**Showed.** `the_copies_leave_the_line_to_the_new_voters_though_the_command_is_cut_short` failed in 9 runs of 23 on a loaded machine. With a, b and d the voters, and b and c dead, `baton apply` would not finish the change for want of a majority.

**Cause.** It counted two of the four copies in the plant's list. The test passed only while the dead still counted as heard, for about a second.

**Fix.** The copy that answers says whether it hears a majority of the voters. The test now waits until the dead are no longer heard.
