# A respelt unit dropped a survivor's write

**Found by** an outside test. A survivor opened a valve and died. The majority then changed that point's unit from `pct` to `percent`. The valve shut, and the write was lost, though its record and a repeat called it made.

**Cause.** A point with a new unit was saved anew to give it a new version, and that beat an unsaved write.

**Fix.** The log renews the version without writing: see [the decision](../decisions/a-value-keeps-its-meaning.md). The plan also refuses to renumber a survivor's choice on which control runs.

**What failed.** The first fix only had the plan name the move. Saving the holder's value with the revision was no answer either: a state that is a cycle old could undo a saved write.

**Tests.** `a_survivors_write_outlasts_a_renewal_under_a_new_version`, and `a_new_unit_ends_a_survivors_unsaved_write_only_during_an_upgrade_and_the_plan_says_so`.

**Cost.** A new operation of protocol 15, so it holds only once an upgrade is finished.
