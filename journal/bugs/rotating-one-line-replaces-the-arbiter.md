# Rotating a plant's only line replaced the arbiter's key unasked

**Showed.** `baton rotate --line 1` on a plant of one line replaced the arbiter's key without a word, so that a spare copy of it was useless.

**Cause.** It guessed from the number of lines that `--line` had not been given.

**Fix.** The choice is passed in, and the command says whether the arbiter's key has changed. It still can under `--line`, if an interrupted rotation of the whole plant must be finished first.

**Test.** `rotating_the_only_line_by_name_leaves_the_arbiters_key`.

**Cost.** None.
