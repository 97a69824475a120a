# A survivor's system alarms vanished

**Found by** an outside test, which tripped and reset a pump under a token.

**It showed** as no record of the trip or of `SYS-SURVIVOR`, which awaited no acknowledgement either.

**Cause.** Only the log's leader entered system alarms, and only those that still stood.

**Fix.** A copy that drives while the log has no leader keeps the changes that it sees, with their times, and enters them later (`records/belated.rs`). It leaves out any that a leader has entered meanwhile.
The outbox of unsaved stops would have made records too, but in a ledger that knows nothing of acknowledgements.

**Test.** `a_survivors_alarm_is_recorded_once_a_majority_is_back_and_awaits_an_operator` and `each_change_is_owed_until_the_ledger_has_it_from_any_copy`.

**Cost.** They wait in memory, as unsaved stops do, so a survivor that restarts loses them.
