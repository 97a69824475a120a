# The overview misstated whole lines

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as an added line that never appeared, machines that went back to "Up" when their line's last copy died, and healthy lines called "Not answering" to a token for another. A revoked token got advice about an HTTP header.

**Cause.** The list of lines was read once. A line without an answer was left out of the machines, and every refusal counted as silence.

**Fix.** The list is read every 3 s. A line that falls silent keeps its nodes, as silent. A refused token is called revoked if that line has taken it before, and otherwise not for that line.

**Test.** `an_open_overview_shows_a_line_that_is_added`, `the_machines_of_a_line_that_has_died_are_not_called_up` and `a_token_is_called_revoked_and_anothers_line_is_not_called_silent`.

**Cost.** Only the copy that served the page is believed about the list, so none is added while that is down.
