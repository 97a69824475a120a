# A dead holder's late renewal holds up its successor

**Showed.** Seed 8802982, on an earlier commit, had 2.08 s without output beside a restarting copy. It passed later only because the draws had moved.

**Cause.** The network held one of the dead holder's renewals for five seconds, and delivered it while the takeover waited for that copy. It quoted a life of a gateway that had since restarted.
The voter signed it. No fence releases a grant for another life, and it had forgotten what it last heard of that one, so it was bound for a whole lease from then. It ignored a late renewal only if *every* gateway in it had restarted.

**Fix.** A voter remembers the last that it heard of each gateway's previous life, and counts such a grant from there, as it does for a dead gateway. And it ignores a renewal if each gateway in it has either restarted or shown a stamp that is a lease later.

**Test.** `a_dead_holders_late_renewal_for_a_gateways_last_life_does_not_hold_up_its_successor` needs the first change, and `a_renewal_that_is_seconds_late_and_two_of_a_gateways_lives_old_holds_up_no_successor` the second. Each took 2.3 s.

**Cost.** None.
