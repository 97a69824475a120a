# An election drops the unsaved changes of alarms

**Found by** an outside test.

**How it showed.** A holder drove on while nothing could be saved, and an alarm came and went three times. After a gateway's restart the journal and the records had one "cleared", and no raising.

**Cause.** Each epoch began by clearing the unsaved entries, since their numbers might be taken. A holder that was replaced never offered its own again, which the same tester saw as 24 lost changes of 60.

**Fix.** [A change gets its number when it is saved](../decisions/an-alarm-is-numbered-when-it-is-saved.md).

**Test.** `every_alarm_is_entered::unsaved_changes_outlast_their_holders_next_election`, and the two after it.

**Cost.** See the decision.
