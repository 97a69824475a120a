# An abort's dose ended short, unsaid

**Found by** a developer, by reading.

**It showed** as an aborted batch whose flush of 4 s had lost its pump after 1 s. The record had the trip, but did not say that the dose was in doubt.

**Cause.** Only `Running` and `Stopping` asked whether a timed phase's outputs obeyed.

**Fix.** `Aborting` asks too, and enters the cause. The dose is still short. To hold was ruled out: a stirrer's trip would then shut the abort's quench, and ISA-88 has no hold from `Aborting`.

**Test.** `an_abort_whose_pump_trips_goes_on_with_the_rest_and_says_that_its_dose_is_in_doubt`, in `crates/control/tests/line/owners`.

**Cost.** None.
