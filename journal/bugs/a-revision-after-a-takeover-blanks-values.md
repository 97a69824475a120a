# A revision after a takeover blanks values

**Found by** the simulator: seed 20005285, of 12,000 that mixed every hazard.

**Showed.** On a lossy network a revision came a second after a takeover. For half a second a copy showed no value for a loop's output that it had shown before, which breaks G6.

**Cause.** Displayed values are kept in blocks, each of one holder's era. The copy had fetched only some blocks from the new holder. The revision gave the points other ids, and so mixed both eras in one block, which dropped the older values.

**Fix.** Those are kept beside the block, with their own version and age, until it is fetched.

**Test.** `no_value_is_lost_to_a_revision_that_comes_while_a_new_holders_are_being_fetched`, and that seed.

**Cost.** A read also looks into a map, which is nearly always empty.
