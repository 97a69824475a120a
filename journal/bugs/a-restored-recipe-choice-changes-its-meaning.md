# A restored recipe's choice changes its meaning

**Found by** a test of the fix.

**How it showed.** A parameter was backed up as `Base`, the members were renumbered, and a restore made it `Acid`.

**Cause.** The catalog named no parameter's values, so [the backup](a-restore-writes-the-old-unit.md) had no meaning for it.

**Fix.** The catalog names them, from the same table that a revision uses.

**Test.** The tester's script. `no_value_is_restored_in_another_unit` covers only the refusal.

**Cost.** None.
