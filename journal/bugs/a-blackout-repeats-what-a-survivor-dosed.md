# A blackout repeats what a survivor dosed

**Found by** an outside test.

**How it showed.** A survivor ran a dose of 15 s to its end. After a blackout the batch said that only a second was missing, and the resume made it 29 s. An abort that the survivor had finished dosed again, with nobody there.

**Cause.** A batch's lines and checkpoints are saved only in the log. A survivor's disk has its writes, so the abort was merged, and what it had done was not.

**Fix.** In part. If a batch is held for its lost memory, a survivor's stop or abort with no timely date is entered, and the batch holds until it is given again. The cause of every such hold of a timed batch says that an unknown time may be missing, since control cannot tell whether it is.

**Still open.** A resume, or a second abort, repeats the dose, and the record counts it once. The logic for a hold runs again too. So does an abort that a majority saved in its last moment.
The survivor's disk would have to keep lines and checkpoints, and a merge to bring them in. That would not cover a line that drives with no majority and no token. To hold whenever saves stall would cut every dose under a token, which the guides promise to finish.

**Cost.** Such an order must be given again even if the survivor never carried it out.

**Fixed by a redesign.** [A dose is an interval](../decisions/a-dose-is-an-interval.md). The interval has no upper end, and a person says the amount before the resume.

**Test.** `a_blackout_repeats_nothing_that_was_dosed_while_nothing_could_be_saved`, in `crates/control/tests/line/owners/doses.rs`.
