# An apply that was cut short left a line needing two majorities

**Found by** a review.

**How it showed.** After Ctrl-C in the joint step, the line needed most of the old copies and most of the new, until someone ran the command again.

**Cause.** Only the command could sign the final revision.

**Fix.** The final revision follows from the joint one alone, so the same signature now serves both. Any copy saves it within a second of its being allowed, by the checks that the command's had to pass. The model already lets that step come at any such moment.
It no longer stops the outgoing copies, since their records and history must be fetched first. That is a step of its own. A second signed deed inside the first would have doubled its size.

**Test.** `the_copies_leave_the_line_to_the_new_voters_though_the_command_is_cut_short`.

**Cost.** One more revision when a copy leaves. Until an upgrade is finished, only the command takes the step.
