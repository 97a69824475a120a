# A ramp is skipped

**Showed.** After a blackout a heater's sensor was bad for half a second. Its ramp of 1 a minute from 20 went straight to 90, and the heater to 100%.

**Cause.** The working setpoint followed the measurement only in a step that had a reading and did not control. The first good reading already
controlled.

**Fix.** It also follows in the first step after a pause that has put the controller out of step.

**Test.** `a_ramp_goes_on_from_the_first_good_reading_after_it_lost_its_place`.

**Cost.** None.
