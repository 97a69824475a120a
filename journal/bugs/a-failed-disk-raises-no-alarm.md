# A copy's own alarms stood only at that copy

**Found by** outside tests, which failed a disk and killed a history.

**It showed** as "No alarms" from `baton alarms`, in 10 calls of 10.

**Cause.** `SYS-COPY` and `SYS-ADAPTER` were known only to their own copy, and clients avoid an impaired one. The console alone merged them, and only the first kind.

**Fix.** Copies tell each other these alarms twice a second, and the console's merge is gone. Reading them from the ledger needs no new message, but fails just when nothing can be saved.

**Test.** `a_copy_that_lacks_saved_writes_calls_its_alarms_stale_and_raises_one_that_every_copy_lists` and `every_copy_shows_the_alarm_of_a_history_that_is_down`.

**Cost.** A message of protocol 15. Until an upgrade is finished, each copy still has only its own.
