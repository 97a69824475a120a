# A claimant that goes deaf keeps its successor waiting

**Showed.** In simulation, on a line set to `takeover = "wait"`, the holder died, and its successor stopped hearing the other copies 10 ms after its election. The one gateway that heard them had its next command 2.08 s after that.

**Cause.** The claimant had its votes and was waiting out the old lease, so the voters left the line to it. All that time it asked for a new lease every cycle, and they signed each, though no answer reached it.
The next copy could not fence the claimant's gateways, so it waited out the last of those leases. A *holder* whose votes stop already asks for no new one.

**Fix.** Nor does a claimant, once a majority that had voted has been silent for five cycles. It repeats its last request while that could still be used.
This missed a claimant that never got a vote, and [a later rule](a-deaf-successor-is-replaced-late.md) has replaced it.

**Test.** `a_claimant_that_goes_deaf_while_it_waits_does_not_hold_up_its_successor`. 10 of its 24 runs were late, and each now takes about 1.64 s.

**Cost.** If the votes return after more than half a second, the claimant's first lease is older, and it may need a round trip for a new one.
