# A plain restore started a program's pump

**Found by** an outside test.

**How it showed.** A program ran a pump while a loop's setpoint was above zero. An operator set that to 0, and a plain `baton restore` started the pump again.

**Cause.** Of the points that a program reads, the model left out all that belong to any block, so that no alarm or latch would count as a setting. That also left out setpoints, and the flags that a program clears itself.

**Fix.** It keeps each whose [usage](a-backup-guesses-from-a-name.md) is a setting. It also follows a working setpoint back to its `.SP`, and an alarm to its deadband and delays.

**Test.** `a_plain_restore_leaves_out_a_setpoint_and_a_flag_that_a_program_goes_by`.

**Cost.** Such points come back only with `--with-modes`. A plain restore names them.
