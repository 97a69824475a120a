# `monitor` failed after a second line was added

**Found by.** An outside test of the operator's commands.

**Showed.** It said "south has a token for prometheus".

**Cause.** [The first line's token had been passed on](a-lines-token-opens-a-later-line.md).

**Fix.** Those of `monitor` are for one line each.

**Test.** `a_later_line_takes_only_the_tokens_that_were_made_for_the_whole_plant`.

**Cost.** None.
