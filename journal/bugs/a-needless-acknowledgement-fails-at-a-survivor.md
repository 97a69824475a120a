# A needless acknowledgement failed at a survivor

**Found by** an outside test of [the fix that saves every key](a-repeat-acknowledges-a-later-trip.md), which caused it.

**It showed** as 503 after 1.8 s, for a keyed acknowledgement of an alarm that awaited none. It used to get 200.

**Cause.** Its key must be saved, so that a repeat acknowledges no later alarm, and only a majority could save it.

**Fix.** A survivor keeps that key as the slip of a write with no values. So it is on its disk before the answer, and reaches the log in order with its writes. To keep it in memory with the records that wait would have lost it in a restart.

**Tests.** `a_survivor_keeps_the_key_of_an_acknowledgement_that_found_nothing_to_do`, and `a_survivor_keeps_a_key_that_has_no_write_until_the_log_has_it`.

**Cost.** One sync. As with a survivor's write, a majority that has not heard from the survivor does not know the key.
