# A revised step that was skipped recorded nothing charged

**Found by** an outside test.

**Showed.** A dose got another output in its middle, and was skipped. 160 kg had gone in, and the table said 0.

**Cause.** A reshaped phase gives no outputs, so those from its start stood.

**Fix.** `baton apply` refuses it: see [a batch keeps its footing](../decisions/a-batch-keeps-its-footing.md).

**Test.** `a_revision_of_what_a_batch_stands_on_is_refused_and_on_a_stopped_line_leaves_it_only_to_be_ended`, and the generated `an_edit_of_a_phase_is_refused_or_leaves_its_batch_as_it_was`.

**Cost.** Such an edit waits for the batch's end.
