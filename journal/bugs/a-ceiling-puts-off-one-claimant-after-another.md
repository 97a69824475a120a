# A starting copy's ceiling puts off one claimant after another

**Showed.** Seeds 8810538 and 20009591, both with five copies that may be provisional. Two or three copies were elected in turn, and output took 2.2 s.

**Cause.** A starting copy took a ceiling as promised, and so refused the claimant, which gave up as it would for a rival. Nobody was behind that epoch. The backers went on waiting for the claimant,
and the next candidate met the same unless that copy's pre-vote happened to be among its first.

**Fix.** A voter that nobody has asked for anything in its promised epoch says so. The claimant then claims above it at once. If it has its majority already, it first drives, and then moves above it as any holder does.

**Test.** `a_claimant_is_not_put_off_by_a_starting_copy_that_takes_its_ceiling_as_promised`.

**Cost.** One more message, `ClaimAbove`, in protocol 8.
