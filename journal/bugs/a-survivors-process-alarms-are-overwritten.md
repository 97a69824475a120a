# A survivor overwrites its own changes of alarms

**Found by** an outside test.

**How it showed.** Under a token, all but the last 500 changes were in no record, a high alarm among them.

**Cause.** A survivor wrote its entries into the ring as unsaved values, and a value that has been replaced is never merged.

**Fix.** [A change gets its number when it is saved](../decisions/an-alarm-is-numbered-when-it-is-saved.md). The backlog holds 5,000, and an alarm that chatters pushes out only its own.

**Test.** `more_changes_than_the_ring_holds_are_all_entered_after_a_restart` and the next, in `crates/model/tests/backlog.rs`.

**Cost.** See the decision.
