# An upgrade was finished just after a copy had stopped

**Found by.** An outside test of the operator's commands.

**Showed.** `upgrade finish` succeeded, and that copy could not go back.

**Cause.** A link counts as up for a whole lease.

**Fix.** Each node must have [spoken since the command began](../decisions/a-change-counts-on-the-nodes-word.md).

**Test.** `a_node_that_has_only_just_died_is_not_ready_for_an_upgrades_finish`.

**Cost.** Up to a third of a second for each line.
