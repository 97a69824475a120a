# Two answers at once lose one

**Found by** an outside test, on real processes.

**How it showed.** Two parallel steps were answered in one cycle. Both answers were saved, and one was never taken.

**Cause.** All steps share `.PROMPT` and `.ANSWER`, and a step saw only their last values.

**Fix.** It is shown each write, as in [the next batch's amount](a-batch-takes-the-next-batchs-amount.md).

**Test.** `two_answers_of_one_cycle_are_both_taken`.

**Cost.** None.
