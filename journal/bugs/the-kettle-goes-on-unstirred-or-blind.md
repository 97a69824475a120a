# The kettle went on unstirred or blind

**Found by** an outside tester, by reading.

**It showed** as a batch that went on adding acid and condensing with its stirrer stopped by hand, or with its steam frozen by a failed thermometer.

**Cause.** `Stir` watched only for a trip, and neither `Adjust` nor `Condense` read the temperature.

**Fix.** Each now holds the batch. Caustic still goes in without the thermometer, since it stops the reaction.

**Test.** `the_kettle_holds_and_cools_if_its_stirrer_is_stopped_or_its_thermometer_fails`, in `crates/control/tests/line/owners`.

**Cost.** None.
