# An old token for one line opens a later one

**Found by** an outside test.

**How it showed.** A token that 0.2.0 made with `--line` worked on a line that was added later.

**Cause.** In a plant of one line, that release kept nothing to tell it from a token for the whole plant.

**Fix.** None yet, and none was tried.

**Test.** `an_old_lines_token_opens_a_later_line`, which is expected to fail.

**Cost.** None.
