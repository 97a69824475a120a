# A start slipped ahead of a new unit

**Found by** reading the code.

**How it showed.** A batch of 500 kg that was started just before a revision to pounds did not refuse that revision, and could run with 500 lb.

**Cause.** A recipe counted as in use only once control showed its batch, some cycles after the start was saved. And the revision's entry did not rest on that check.

**Fix.** A saved start of the next batch counts too. The entry names the versions of all the starts and choices whose write could overturn the check, and the copy checks again if one has changed.

**Test.** `a_start_that_control_has_yet_to_take_keeps_its_parameters_units`.

**Cost.** None.
