# A revision starts a dose again

**Found by** an outside test.

**It showed** when a revision renamed a running phase's timer. The dose took 16.3 s, the record said 10, and nothing held.

**Cause.** A batch noticed only changes to its phases' inputs and outputs.

**Fix.** If a phase's [checkpoint](../decisions/a-phases-checkpoint.md) has a variable that the revision lacks, the batch holds until that is put back, and then has its value again.
To add all variables to the phase's shape would also have held a batch for a new variable, and would not have matched the records of 0.2.0.

**Test.** `a_revision_that_renames_a_variable_starts_no_dose_again`, in `crates/control/tests/line/owners/timed.rs`.

**Cost.** To remove a mere scratch variable from an active phase holds its batch too.
