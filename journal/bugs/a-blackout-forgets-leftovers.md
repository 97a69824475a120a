# A blackout forgets leftovers

It is still open.

**Showed.** In an outside test, A was aborted with acid in a shared tank, while B was held short of it. A began its next batch, and every node was killed. After the resume B dosed into the tank, with no hold for A's leftovers.
Without the blackout it held.

**Cause.** When a vessel was abandoned is only in control's memory. A blackout rebuilds that from each unit's latest record, and A's is by then of another batch.
The mend is a line in the record of each batch that has yet to take the vessel, which is a new stored form.

**Fixed beside it.** `baton batch run` never looked for leftovers, and is now refused once with the warning.
A batch that was recalled after a rollback passed for one that had just been started, and so lost its hold too.

**Test.** `the_hold_for_leftovers_outlasts_a_blackout_in_the_other_units_next_batch`, and the two above it.
