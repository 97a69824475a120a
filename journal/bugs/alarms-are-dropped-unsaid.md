# Changes of alarms are dropped unsaid

**Found by** reading the code.

**It showed** as a journal with holes, after over 5,000 changes had waited to be saved.

**Cause.** The backlog must have a bound, and told nobody when it reached that.

**Fix.** It raises `SYS-JOURNAL`, which is on record and awaits an operator. The changes are still lost.

**Test.** `a_backlog_says_when_it_drops_changes`.

**Cost.** None.

**At first it stayed open.** `a-long-outage-drops-changes-of-alarms`, whose test is `every_change_of_a_long_outage_is_entered`.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). There is no backlog to overflow. The test is `every_change_of_a_long_outage_is_recorded`.
