# The last release refuses a new backup

**Found by** a test of the fix.

**How it showed.** 0.2.0 refused `meanings`, though the upgrade was not finished and could be taken back.

**Cause.** The command always wrote them.

**Fix.** It leaves them out until the line is on protocol 15. That release still needs `--skip-unfit` for a recipe's parameters.

**Test.** `a_batch_a_force_records_and_history_outlast_an_upgrade_from_the_last_release`.

**Cost.** None.
