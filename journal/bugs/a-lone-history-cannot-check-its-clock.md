# A lone history cannot check its clock

**Found by** reading the code.

**It shows** as samples under a wrong time, if a clock is wrong while too few other histories answer.

**No history can tell at the time.** These two look alike to one that hears no other:

1. Its clock was an hour slow, and is put right at noon.
2. Its clock was right, and leaps an hour at eleven.

To keep the old time misdates the first, and to take the new misdates the second. Not to record loses both.

**Not built.** Samples could be moved once the others answer again. That would change answers that have been given, and the past never changes.

**Test.** `a_step_of_one_clock_misdates_nothing_though_no_other_history_answers`, which is expected to fail.
