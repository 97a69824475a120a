# A takeover cuts doses

**Showed.** A dose's interlock was clear, and behind another gateway. The holder died, and the dose was cut for `interlock`: always with `takeover =
"wait"`, and now and then on a congested network.

**Cause.** A successor's first step has no young value from behind another gateway, and doubt alone ended a dose.

**Fix.** A command carries two lists. Doubt refuses new doses. Only an interlock that holds, or 2 s of doubt, cuts a running one, as it is for motors.

**Test.** `a_slow_takeover_cuts_no_dose_whose_interlock_is_behind_another_gateway`, `an_interlock_that_stays_in_doubt_cuts_a_dose_after_two_seconds`.

**Cost.** A dose runs on for 2 s after its interlock's sensor fails. A command has one more field, within protocol 7.
