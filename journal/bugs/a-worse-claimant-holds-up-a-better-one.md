# A worse claimant holds up a better one

**Showed.** A partition of five copies half healed, on a congested network. A majority then reached every gateway, yet in 18 of 2,000 seeds two gateways waited over 2 s.

**Cause.** A copy that reached half the gateways was elected, and had to wait out the lease at the others. The voters protected it all that time, even from a rival that could fence every gateway at once. Then a second takeover was needed.

**Fix.** Each request for a lease says which gateways its asker hears, and a claimant has no protection from a rival that hears more. A rival that has just been elected in vain does not use that.

**Test.** `a_claimant_that_reaches_half_the_gateways_does_not_hold_up_one_that_reaches_all`. The worst of 2,000 seeds took 1.6 s.

**Cost.** One more field in `Renew`, in protocol 7.
