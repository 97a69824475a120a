# A renamed parameter swapped a batch's amount

**Found by** an outside test.

**It showed** as a batch that was started with 500 kg and given the default, 3,000.

**Cause.** A batch's values are carried by the parameter's tag, and one that it lacks takes the default.

**Fix.** The plan and the copy refuse such a revision while the batch is active. See [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `what_a_batch_a_program_or_a_force_relies_on_changes_only_once_it_is_out_of_use`.

**Cost.** That edit waits for the end of the batch.
