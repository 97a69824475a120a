# Forces and bypasses went unmarked

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as an alarm and its journal entry with a plain 115.5 from a forced sensor, a bypassed loop in a plain AUTO, and a motor that read "Running FORCED" beside "Blocked by TEMP > 110".

**Cause.** Each view made its own text, and the panel knew of no bypass.

**Fix.** Marks come from [one piece of code](../decisions/one-way-to-show-a-value.md). A motor's faceplate lists what is bypassed apart. A journal entry says whether its point was forced. Working that out afterwards from the records of forces was rejected: an expiry is recorded later than the return that it causes.

**Test.** `a_force_and_a_bypass_are_marked_wherever_their_values_show`.

**Cost.** From protocol 15, an entry uses the top bit of its alarm's position, which 16,000 alarms never reach.
