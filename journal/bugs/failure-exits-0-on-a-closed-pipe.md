# A command that fails exits with 0 if its reader has gone

**Showed.** `baton audit` of a log whose epoch falls exited with 0 when its standard output was a closed pipe. So did `check`, `status --wait` and `act`.

**Cause.** `main` turned any broken pipe into success, and the commands printed before they gave their verdict.

**Fix.** Printing a result to a reader that has gone is no error, so each command reaches its own status. `watch` asks whether anybody still reads, and ends if not. Any other broken pipe is now a failure.

**Test.** `a_command_keeps_its_exit_status_when_its_reader_has_gone`.

**Cost.** None.
