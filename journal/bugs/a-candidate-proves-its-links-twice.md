# A takeover is late because a candidate proves its links twice

**Showed.** With `STORY_DRAWS=4`, `a_state_of_real_size_is_handed_over_in_time_when_the_holder_dies_with_a_gateway` had 4 late runs of 1,000, where it allows 3. In each the election alone took 1.4 to 1.8 s.

**Cause.** A candidate [proves its links again](a-half-working-link-under-congestion.md) when its suspicion turns from lost gateways to a failed holder. On a lossy network the complaints come in one by one, so that
happened up to a second after the holder's death, and threw away proofs that were all from after it. Making them again took 200 to 500 ms, which left too little for [a spell of loss](loss-after-a-waited-lease.md).

**Fix.** The proofs stand if every gateway in reach had missed two commands before the first was asked for. Of 600 such takeovers on the saturated network, the ninth in ten now takes 1.60 s, and took 1.64; the 97th in a hundred 1.69, and took 1.76.
A long spell still makes one late now and then. The worst of a sample is chance: of those 600 it rose from 1.95 s to 2.09, and of 2,000 it fell from 2.12 to 1.94, with three late before and none after.

**Test.** `a_link_is_proved_again_only_if_its_proof_may_be_from_before_the_holder_failed`.

**Cost.** None.
