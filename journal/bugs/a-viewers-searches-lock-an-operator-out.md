# A viewer's searches locked an operator out

**Found by** an outside test, which sent each copy 40 searches of 24 MiB at once.

**It showed** as 429 for an operator's stop, for 3 s after her own `baton records`. That command also called sound disks unreadable.

**Cause.** A search was charged by the wall clock, which included the wait behind everybody else's.

**Fix.** A token has one search in the queue at a time, and pays only while that runs. And [no limit keeps a stop out](../decisions/no-limit-keeps-a-stop-out.md).

**Test.** `a_token_that_is_deep_in_debt_at_every_copy_can_still_stop_and_lock_out_and_nothing_else` holds the stop. The charge is a matter of speed, which only the outside script shows.
