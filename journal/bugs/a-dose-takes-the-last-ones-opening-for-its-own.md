# A dose takes the last one's opening for its own

**Found by** the simulator.

**Showed.** In seed 52700354, with `LateWrites`, a pump ran 299 ms for two doses of 20. The first was said not to have run, and the second was `done`.

**Cause.** The first was given up, and its pump freed, while its opening was in flight.

**Fix.** Such a dose waits until its writes have settled. If it has opened after all, it is judged by its closing like any other.

**Test.** `a_dose_that_ends_with_its_opening_in_flight_keeps_its_pump_until_that_is_shut`.

**Cost.** The verdict on a dose that never opened can come up to a second later.
