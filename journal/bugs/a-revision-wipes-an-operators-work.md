# A revision wiped what an operator was typing

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as a lost search and number, and another point's box in the same place.

**Cause.** A revision opened the page anew, which then chose the first tag of the new list.

**Fix.** A page keeps its choices in an object that outlasts it. The old page stays on show, stale, until the new one can be drawn, so its boxes keep their text and the keyboard. Saving the text alone would have lost the keys typed meanwhile.

**Test.** `a_search_and_a_half_typed_value_outlast_a_revision`.
