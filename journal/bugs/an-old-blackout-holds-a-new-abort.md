# An old blackout holds a new abort

**Found by** an outside test of [an earlier fix](a-blackout-repeats-what-a-survivor-dosed.md).

**How it showed.** A batch stood held after a blackout. Later a survivor took an abort while it was cut from its gateway for 7 s. The quench did not run, and the record said that control had lost its memory under a token.

**Cause.** Any late order of a survivor's was taken for one that the lost state might have carried out.

**Fix.** One whose date is later than the loss is obeyed, however late it comes. A survivor dates a stop by the last stamp that it has heard, however old, since the order cannot be earlier than that. The cause now says only what control knows.

**Test.** `a_survivors_late_stop_or_abort_runs_if_it_was_given_after_the_blackout`, in `crates/control/tests/line/owners/doses.rs`.

**Cost.** A merge has no date. So if the order reaches control only by way of another copy's log, it must still be given again, and the batch says so.
