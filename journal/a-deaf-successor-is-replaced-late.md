# A successor that goes deaf as it is elected is replaced late

**Still open.**

**Showed.** In seed 91519664 the holder was replaced, and its successor ceased to hear the others, together with a gateway, at the instant of its election. The other gateway had its next
command 2.3 s after that second failure. A story does the same on a healthy network: 2.25 s on a line that is set to `wait`, and 2.19 s otherwise. The previous release fails that seed too.

**Cause.** The next copy is elected a second after the deaf one. It cannot fence the deaf gateway, so it then waits 1.2 s for any lease that the deaf copy may have won. What fills the first second was not traced.

**Tried.** Voters gave up on a claimant as soon as their votes counted, with no time for its first command. The story was as late as before, and seven others failed.

**Test.** `a_successor_that_goes_deaf_with_a_gateway_as_it_is_elected_is_replaced_in_time`, which is expected to fail.
