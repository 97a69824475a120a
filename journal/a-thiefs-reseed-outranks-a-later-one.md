# A reseed that a thief made up outranks a later one

**Showed.** A node claims a reseed of generation 1,000, and the others believe it. Long after, C is away and the line is reseeded from an empty disk, in generation 1. A write is saved. C returns, and the others drop that write.

**Cause.** Copies [order reseeds by number](a-write-that-a-reseed-gave-up-comes-back.md), and take each other's word for it. A seed goes above whatever its disk has heard of, so only one without a disk goes too low.

**Fix.** Copies tell the gateways the latest reseed that they have heard of, and the gateways keep it on disk. A seed goes above that too. A rotation needs every node running, so the gateways have heard any lie by its end.

**Test.** `a_reseed_that_a_thief_made_up_does_not_outrank_a_later_one_from_an_empty_disk`.

**Cost.** One number in a copy's reports, in a gateway's answers and in its `positions`.

**What remains.** Every gateway may have lost its disk as well. `nor_does_it_if_every_gateway_has_lost_its_disk_too` is expected to fail.
