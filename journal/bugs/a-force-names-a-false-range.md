# A force's refusal named a false range

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as "It takes a number from -1000000000 to 1000000000" for `on`.

**Cause.** The page did not know its subject.

**Fix.** It reads the catalog, shows the range, and takes `on` and `off` for an actuator.

**Test.** `a_force_takes_on_and_off_or_names_the_true_range`.

**Cost.** That page fetches the catalog.
