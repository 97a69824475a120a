# A batch's record misses what people did

**Found by** an outside test.

**How it showed.** A revision renumbered a bypassed interlock, the bypass was released, and a later batch's record showed it as standing. And of a write of 150 points during a batch, the record had 100 and no word of the rest.

**Cause.** A force was paired with its end by name, and an interlock's name is its place in a list. The rows of a write dropped its count of unlisted points.

**Fix.** The record of a renumbered bypass's end names the number under which it was made, and the pairing goes by that. A write that is cut short gets a `doubt` line.

**Test.** `a_batchs_record_has_no_bypass_that_had_ended_and_owns_up_to_a_write_that_it_cuts_short`.
