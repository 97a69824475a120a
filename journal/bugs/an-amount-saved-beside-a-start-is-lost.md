# An amount that is saved beside a start is lost

**Found by** an outside test.

**How it showed.** An amount was saved within a few milliseconds of a start. Neither that batch nor the next had it.

**Cause.** The start wrote back the amounts that it had read a moment before.

**Fix.** What a start leaves out is [left to control](a-start-with-a-lot-passes-its-amount.md).

**Test.** `a_start_with_a_lot_has_the_amount_that_was_written_just_before_it`.

**Cost.** None.
