# A start with a lot passes its amount

**Found by** an outside test.

**How it showed.** One connection wrote the next batch's amount, and at once a start with a lot. Both were `Good`, and over half of the batches ran on the old amount.

**Cause.** The start read the amounts once the earlier write was handed in, and before that was saved. It then wrote the old ones back.

**Fix.** A start writes only the amounts that it gives, or its formula's. Control reads the others at the start's place in the log, as it always did for a write of `.START`.

**What failed.** The first fix had the start wait for earlier answers, and name the version of each amount that it had read. That passed this story. An outside test then found three more that came from copying the amounts at all.

**Test.** `a_start_with_a_lot_has_the_amount_that_was_written_just_before_it`.

**Cost.** None. A start needs one confirmed read fewer.
