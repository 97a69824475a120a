# A rebound phase left its old pump running

**Found by** an outside test.

**Showed.** A held dose was bound to the standby pump. The resume started both: 274 kg went in of 100.

**Cause.** Control had a list of harmful edits, which lacked this one.

**Fix.** `baton apply` refuses it: see [a batch keeps its footing](../decisions/a-batch-keeps-its-footing.md).

**Test.** `a_revision_of_what_a_batch_stands_on_is_refused_and_on_a_stopped_line_leaves_it_only_to_be_ended`, and the generated `an_edit_of_a_phase_is_refused_or_leaves_its_batch_as_it_was`.

**Cost.** Such an edit waits for the batch's end.
