# A blackout forgot leftovers

**Showed.** In an outside test, A was aborted with acid in a shared tank, while B was held short of it. A began its next batch, and every node was killed. After the resume B dosed into the tank, with no hold for A's leftovers.
Without the blackout it held.

**Cause.** When a vessel was abandoned was only in control's memory. A blackout rebuilds that from each unit's latest record, and A's was by then of another batch.

**Fix.** While any batch has yet to be warned, each of A's next records begins with a `leftovers` line, and so does what follows a reseed's gap. No recall counts as a person's choice to go on.

The first plan was a line in B's record. But two records are two entries of the log, so A's next start could be saved while B's line was not, and would have had to wait for it. A line in A's own record is saved in one entry with the start that hides the abort.

**Fixed beside it.** `baton batch run` never looked for leftovers, and is now refused once with the warning.
A batch that was recalled after a rollback passed for one that had just been started, and so lost its hold too.
To rename or remove A would forget its leftovers as well, so that revision is refused while B may have a batch.

**Test.** `the_hold_for_leftovers_outlasts_a_blackout_in_the_other_units_next_batch`, with a blackout after any of three later batches, and the tests around it.

**Cost.** A blackout loses the order of the two events, so a batch that was started after the abort holds once too.
