# A reseed that a thief made up outranks a later one

**Showed.** A node claims a reseed of generation 1,000, and the others believe it. Long after, C is away and the line is reseeded from an empty disk, in generation 1. A write is saved. C returns, and the others drop that write.

**Cause.** Copies [order reseeds by number](a-write-that-a-reseed-gave-up-comes-back.md), and take each other's word for it. A seed goes above whatever its disk has heard of, so only one without a disk goes too low.

**Fix.** Copies tell the gateways the latest reseed that they have heard of, and the gateways keep it on disk. A seed goes above that too. A rotation needs every node running, so the gateways have heard any lie by its end.
If the seed hears no node whose disk is sound, gateway or copy, it waits for every copy before it picks a number. Only an image from before the theft, which nobody knows to be old, can still mislead it, as [such an image can anyway](what-no-design-can-save.md#two-bad-disks-of-three-lose-a-write-and-nobody-is-told).

**Tried.** On paper, the arbiter's signature on each reseed. A rotation replaces the arbiter's key, so a copy with an empty disk could not check an honest reseed from before it.

**Test.** `a_reseed_that_a_thief_made_up_does_not_outrank_a_later_one_from_an_empty_disk`, and `if_no_node_that_runs_could_remember_a_reseed_the_next_waits_for_the_absent_copy`.

**Cost.** One number in a copy's reports, in a gateway's answers and in its `positions`. When every node that runs has lost its disk, a reseed waits until the absent copy returns or is replaced.
