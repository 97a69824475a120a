# A survivor that restarts forgets its system alarms

**Found by** reading the code.

**It showed** as no record of the system alarms that stood under a token.

**Cause.** They waited for a majority in memory alone.

**Fix.** The archivist's thread keeps them in `changes/unsaved-alarms` until the log has them.

**Test.** `a_survivors_alarm_outlasts_its_restart`.

**Cost.** One sync in each second in which they change.
