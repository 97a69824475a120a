# An edit that was never applied let a second line take a valve

**Found by.** An outside test of changes to a running plant.

**Showed.** Both files were edited in place, and the taker's was applied first. Two lines drove the valve.

**Cause.** The giver's file was taken for what it runs.

**Fix.** [The line itself is asked](../decisions/a-change-counts-on-the-nodes-word.md).

**Test.** `an_edit_that_was_never_applied_frees_no_skid`.

**Cost.** As for [two directories](two-lines-drive-one-valve.md).
