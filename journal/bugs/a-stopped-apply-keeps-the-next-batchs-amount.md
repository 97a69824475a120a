# A stopped line's revision kept the next batch's amount

**Found by** an outside test.

**How it showed.** 300 kg were written for the next batch. `apply --stopped` changed the recipe from 100 to 60 kg, and its plan promised 60. The batch got 300.

**Cause.** A stopped line's revision has no entry in the log, so it saves no value. Its nodes only clamp what they find. The same gap turned an enumeration's last member, once removed, into the one before it.

**Fix.** `--stopped` refuses an edit for which a running line could save another value than the nodes would read. It asks the running plan's own rules, so the two cannot drift apart. Having the nodes reset the amount was rejected: each later stopped revision would have to carry the resets of those that no node had yet run.

**Test.** `an_edit_that_would_have_to_replace_a_saved_value_is_refused`.

**Cost.** Such an edit needs a running line. A line that has had no revision is still edited in its own file, where nothing knows the earlier amount.
