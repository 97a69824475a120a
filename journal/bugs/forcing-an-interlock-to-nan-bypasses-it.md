# Forcing an interlock to `nan` bypasses it

**Found by** an outside test.

**How it showed.** `baton force set X.INTERLOCK1 nan` bypassed the interlock.

**Cause.** What is not a number goes into JSON as `null`, which asks for a bypass.

**Fix.** `force set` and `act` take only finite numbers, as `set` and `batch` did.

**Test.** `no_command_takes_what_is_not_a_number`.

**Cost.** None.
