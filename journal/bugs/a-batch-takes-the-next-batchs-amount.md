# A batch takes the next batch's amount

**Found by** an outside test, on real processes.

**How it showed.** A start with 100 kg was saved, and the next batch's 400 kg within the same cycle. The batch got 400.

**Cause.** A step saw only the last write of each point.

**Fix.** A step is shown each write of a batch's points, and a start takes the values of its own turn. If a snapshot has hidden those, the start is taken back.

**What would not do.** The first fix only dropped such a start. That was safe, but the scheduler in the test then made no batch at all.

**Test.** `a_batch_has_the_amount_that_it_was_started_with_and_the_first_of_two_starts_wins`.

**Cost.** A copy keeps the last 32 writes of each such point.
