# A revision gave two steps one header, or sent one into another batch's tank

**Found by** an outside test.

**Showed.** Two grades flowed into one header. In a second story, 210 kg of glue went into the paint, and in a third two batches waited for each other.

**Cause.** Equipment and vessels are taken when a step begins, and a revision changed what a step needed afterwards.

**Fix.** `baton apply` refuses it: see [a batch keeps its footing](../decisions/a-batch-keeps-its-footing.md).

**Test.** `a_revision_of_what_a_batch_stands_on_is_refused_and_on_a_stopped_line_leaves_it_only_to_be_ended`, and the generated `an_edit_of_a_phase_is_refused_or_leaves_its_batch_as_it_was`.

**Cost.** Such an edit waits for the batch's end.
