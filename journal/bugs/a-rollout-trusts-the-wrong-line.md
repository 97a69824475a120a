# A rollout trusts the wrong line

**Found by** an outside test, in three ways. Each gave a bad edit to more than one line, and stopped their stirrers.

| Showed | Cause | Fix |
|---|---|---|
| One line got a comment, and three others then got a division by zero all at once | Edits were compared as the plan showed them, and it said only "Changed file" or "Added" | A change has a digest of the files that it edits, and of what it adds |
| An idle line passed for sound, though its calculation had no value | A calculation that had none before was excused | Such a line proves nothing, so the next goes alone. What had none is read again just before the change, since a plan that is made at a start finds nothing |
| Each repeat of the command broke one more line | A line that had the file already was not checked for calculations, since nothing said which it had lost | The plant's directory notes those, until they have a value again |

**What remains.** A repeat from another directory has no such note. Its next line goes alone, and stops it.

**Tests.** `two_edits_are_the_same_only_if_their_texts_are`, `an_idle_line_vouches_for_no_calculation` and `a_rollout_that_has_lost_a_calculation_stops_at_the_same_line_when_it_is_run_again`.
