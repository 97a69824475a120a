# A batch during the question kept the old amount

**Found by** an outside test.

**How it showed.** An edit lowered a recipe's amount from 400 to 60 kg. The recipe made its first batch while `baton apply` waited for its answer, or for a new node. The plan said "400 becomes the file's 60", and the next batch got 400 kg.

**Cause.** A start saves the recipe's `initial` in the amount's point. The plan replaced only the amounts that were saved when it was made.

**Fix.** A revision saves every amount that it changes, whether or not one is saved yet. The copy already refuses a settlement whose point has got another value since the plan, so nothing in the log had to change. That covers the later lines of a rollout too.

**Test.** `a_batch_that_is_made_during_the_question_does_not_keep_the_old_amount`. No earlier test started a recipe's first batch between a plan and its revision.

**Cost.** Someone who writes another amount during the question makes the command fail, and it must be run again.
