# A revision turns a value to hearsay

**Found by** the simulator: seed 31002377.

**How it showed.** A copy showed a loop's output with a version, took up a revision, and then showed it with none. That breaks G6.

**Cause.** A block of displayed values is hearsay until its origin has sent it. A revision moves values between blocks, and a block that got any hearsay made hearsay of all its values.

**Fix.** Such a value is kept beside its block, as one of an earlier era already was, until the origin sends the block.

**Test.** `a_value_from_its_origin_does_not_turn_to_hearsay_beside_one_that_was_relayed`, and the seed.

**Cost.** That value does not follow relayed pages meanwhile, and so turns `stale`.
