# A reseed that a thief made up outranks a later one

**Showed.** A node claims a reseed of generation 1,000, and the others believe it. Long after, C is away and the line is reseeded from an empty disk, in generation 1. A write is saved. C returns, and the others drop that write.

**Cause.** Copies [order reseeds by number](a-write-that-a-reseed-gave-up-comes-back.md), and take each other's word for it. A seed goes above whatever its disk has heard of, so only one without a disk goes too low.

**Fix.** None yet. The number would have to carry the arbiter's signature, in every log and between the copies, and stay good when the arbiter's key is replaced. That has not been tried.

**Test.** `a_reseed_that_a_thief_made_up_does_not_outrank_a_later_one_from_an_empty_disk`, which is expected to fail.

**Cost.** None.
