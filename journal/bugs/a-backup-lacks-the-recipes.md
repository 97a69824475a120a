# A backup lacks the recipes

**Found by** an outside test.

**How it showed.** `K1-UF.Formalin` was in no backup, and a restore said that nothing differs.

**Cause.** A point with an unknown ending was taken for one of control's own notes.

**Fix.** The catalog marks a recipe's parameters. The fixed endings of blocks, such as `.SP`, are still known to the command. Moving those to the catalog too would leave this release unable to back up a line of 0.2.0, just before its upgrade.

**Test.** `a_plain_restore_brings_back_a_recipe_but_nothing_that_machinery_goes_by`.

**Cost.** None.
