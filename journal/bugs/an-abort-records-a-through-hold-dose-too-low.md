# An abort recorded too little of a dose that works through a hold

**Found by** a tester of the fixes of batches, one of which had caused it.

**Showed.** Its scale failed in the hold, and the batch was aborted. 252 kg had gone in, and the table said 21.

**Cause.** The end left out its stale figures. The table dropped the earlier ones only of a step that was running, and this one was `held` while at work.

**Fix.** A step that ends from a hold has only the figures of its last line.

**Test.** `a_step_that_may_have_fed_in_a_hold_does_not_end_with_the_holds_figure`.

**Cost.** A step that was truly paused, and ends without a reading, has no figure in the table either. The hold's line still has it.
