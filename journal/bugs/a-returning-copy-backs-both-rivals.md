# A returning copy backs both rivals

**Showed.** A random seed, and then a story. Two copies of three could not hear each other, one of them reached only one gateway, and the third copy started. On the congested network, 8 runs of 300 were late.

**Cause.** Both candidates had long been overdue, so the third backed each, and they fenced each other. The worse often won, and had to be replaced. And overdue pre-votes come only every 400 ms, so its early backing often went unused.

**Fix.** For the first half second in which it can back anybody, a copy backs only the candidate that reaches most gateways. It answers the pre-votes that were waiting at once.

**Test.** `a_copy_that_returns_backs_only_the_candidate_that_reaches_more_gateways`.

**Cost.** If the better candidate cannot win, the other waits that half second, most of which lies within the copy's silence.
