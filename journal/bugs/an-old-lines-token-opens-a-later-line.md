# An old token for one line opens a later one

**Found by** an outside test.

**How it showed.** A token that 0.2.0 made with `--line` worked on a line that was added later.

**Cause.** In a plant of one line, that release kept nothing to tell it from a token for the whole plant.

**Fix.** In a plant of one line, each token on a list that does not say what it was made for counts as made for that line. The manifest's own goes to every line.

**Test.** `a_later_line_takes_no_token_that_the_last_release_may_have_made_for_one_line`.

**Cost.** A token that 0.2.0 made for the whole of such a plant must be made again for a later line. `baton line add` names the tokens that the new line has.
