# The last release refused a new export

**Found by** an outside test.

**How it showed.** Before `upgrade finish`, `baton export` wrote `meanings`, which 0.2.0's `restore` refuses. After it, the runbook's way back to 0.2.0 failed on the same key of a backup (`a-finished-line-cannot-go-back-by-a-backup`).

**Cause.** The rule that leaves them out during an upgrade was in `baton backup` alone.

**Fix.** Both commands make their file in one place, which asks for the line's protocol. A finished line's backup needs its units, and the old program cannot be changed, so the runbook now says to delete that key.

**Test.** `a_batch_a_force_records_and_history_outlast_an_upgrade_from_the_last_release`.

**Cost.** One more request for an export.
