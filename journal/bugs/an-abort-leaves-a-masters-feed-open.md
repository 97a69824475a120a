# An abort leaves a master's feed open

**Found by** an outside test.

**How it showed.** A phase put a master in automatic. After the abort its follower held the feed at 20%, and 44 kg became 199.

**Cause.** A master at rest only asked for its followers' least setpoint, which need not shut anything.

**Fix.** [Rest travels down a chain](../decisions/rest-travels-down-a-chain.md). The master says that it rests, and each follower in cascade does too.

**Test.** `the_loops_below_one_at_rest_stay_shut_through_a_blackout_until_it_is_given_an_order`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** A follower that is put in cascade under a master at rest shuts, as an inner loop does.
