# Retuning bumps a paused loop

**Showed.** The gain went from 1 to 6 during a bad reading of 0.9 s. When the reading returned, unchanged, the heater jumped from 30% to 80%.

**Cause.** The controller took the tuning of the last step for the one that it had last run with.

**Fix.** If the tuning changes during a pause, the state keeps the old one until the controller runs again. At other times those words are zero, and
cost nothing to send.

**Test.** `tuning_that_changes_during_a_short_bad_reading_does_not_bump`, `tuning_that_changes_while_the_valve_is_briefly_out_of_reach_does_not_bump`.

**Cost.** None.
