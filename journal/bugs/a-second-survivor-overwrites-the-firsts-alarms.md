# A second survivor overwrites the first one's alarms

**Found by** an outside test.

**How it showed.** Two copies were survivors in turn, and the raising that the first had seen left the journal. With no token, a number was also seen twice around a takeover.

**Cause.** Each numbered its entries from the last that it knew, and the later write of a slot won.

**Fix.** [A change gets its number when it is saved](../decisions/an-alarm-is-numbered-when-it-is-saved.md), on the condition that nobody has taken it.

**Test.** `every_alarm_is_entered::the_changes_that_two_survivors_saw_are_all_entered_though_they_restart`.

**Cost.** See the decision.
