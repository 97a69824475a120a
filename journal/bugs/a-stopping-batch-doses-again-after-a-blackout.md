# A stopping batch doses again after a blackout

**Found by** an outside test, on real processes.

**How it showed.** A blackout came while `Stopping` dosed caustic. The whole dose was given again with no operator, and the record did not mention it.

**Cause.** Only a batch that was running or held was held after a recall.

**Fix.** One that is stopping or aborting is held too, as it is after the safe state. A resume, or the same order again, lets it go on ending. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_batch_that_ends_doses_no_more_after_a_blackout_until_it_is_told_again`.

**Cost.** Such a batch needs an operator to end.
