# A new interlock ended another's bypass

**Found by** an outside test.

**It showed** as a pump that tripped a second after an interlock was put in front of its bypassed one.

**Cause.** Control knows a bypass by its condition. The copies looked it up by its number, found another condition, and ended it.

**Fix.** `Line::subject_of` finds a force by its key. Listing, marking, replacing, releasing and ending all use that.

**Test.** `a_bypass_stays_with_its_interlock_when_another_is_put_before_it`.

**Cost.** A bypass is released under its new number.
