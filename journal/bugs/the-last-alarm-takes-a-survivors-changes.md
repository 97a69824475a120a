# The last alarm takes a survivor's changes with it

**Found by** a developer, as a remainder of [another fix](a-revision-rewrites-the-alarm-journal.md).

**It shows** if a survivor is away when the majority returns, and a revision then removes every alarm of the line. The changes of alarms that it saw never get records.

**Cause.** A change gets its number, and is saved only once, by a conditional write to the journal's ring. A line with no alarm has no ring, so the copy drops what waits.

**At first it stayed open.** No attempt was made. It needs a ring on every line, or another way to save a change once.

**Test.** `a_survivors_alarms_are_recorded_though_the_majority_has_removed_the_last_alarm`.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). There is no ring for a revision to remove. The test is `a_survivors_alarms_are_recorded_though_the_majority_has_removed_the_last_alarm`.
