# A saved choice changed its meaning

**Found by** an outside test.

**It showed** as a saved `Base` that became `Acid` when a member was put before it.

**Cause.** A program's memory is carried by the member's name, and the log holds a number.

**Fix.** The revision is refused while that member is saved. Converting it was designed and given up: see [What a revision keeps](../decisions/what-a-revision-keeps.md).

**Test.** `what_a_batch_a_program_or_a_force_relies_on_changes_only_once_it_is_out_of_use`.

**Cost.** Such members need explicit numbers.
