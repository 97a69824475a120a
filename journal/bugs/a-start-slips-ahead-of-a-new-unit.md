# A start slipped ahead of a new unit

**Found by** reading the code.

**How it showed.** A batch of 500 kg that was started just before a revision to pounds did not refuse that revision, and could run with 500 lb. A force could likewise get in between the check of its sensor's new unit and the entry.

**Cause.** A recipe counted as in use only once control showed its batch, some cycles after the start was saved. And the revision's entry did not rest on that check.

**Fix.** A saved start of the next batch counts too. The entry names the versions of all the starts and choices whose write could overturn the check, and the table of forces if a sensor's unit changes. Then the copy checks again if one has changed.

**Tests.** `a_start_that_control_has_yet_to_take_keeps_its_parameters_units`, and `a_force_that_its_copy_had_not_seen_refuses_a_revision_that_rests_on_the_forces`.

**Cost.** One more operation of protocol 15.
