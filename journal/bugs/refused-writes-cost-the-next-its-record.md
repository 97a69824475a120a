# Refused writes cost the next one its record

**Found by** an outside test, whose client repeated one write ten times a second through a blackout.

**It showed** as no lasting record of that write, nor of her next. Both had passed for a program's.

**Cause.** Every request counted against a person's pace.

**Fix.** Only a change that has been made counts. So a program's first burst is now recorded up to 200 changes and whatever else it had in flight by then.

**Test.** `refusals_and_repeats_cost_nobody_a_record`.
