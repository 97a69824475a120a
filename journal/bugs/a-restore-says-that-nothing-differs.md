# A restore says that nothing differs

**Found by** an outside test.

**It showed** as "Nothing differs from the backup", beside a pump that had been started since. The runbook for a blackout compares a line with its backup in this way.

**Cause.** Modes and commands were dropped before the comparison, by a rule of their own.

**Fix.** They are left out after it, and named, like anything else that would move machinery.

**Test.** `a_plain_restore_names_the_commands_that_differ`, in `crates/baton/tests/commands/restores.rs`.

**Cost.** `left_out` has more entries.
