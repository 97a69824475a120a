# The horn stops unsilenced

**Found by** a developer.

**It showed** when an alarm that had returned unacknowledged came and went again.

**Cause.** The horn compared the present with what was last silenced, and the two were then alike.

**Fix.** News sounds until it is silenced, or fewer alarms await an operator.

**Test.** `a_silenced_horn_sounds_for_an_alarm_that_comes_again_or_takes_anothers_place`.

**Cost.** None.
