# A holder that goes deaf together with a gateway is replaced late

**Showed.** On a healthy network, the holder and one gateway of two stopped hearing the rest, who still heard them. The other gateway waited up to 2.2 s.

**Cause.** The holder went on asking for leases with fresh stamps, though no votes came back, and the voters signed each. The successor could not fence the deaf gateway, and waited out the last of them.

**Fix.** Once a request has lacked its majority for a round trip and a response timeout, it is only repeated. A gateway that has just started still gets a new one.
The election still waited for the deaf gateway's lease to lapse, since the holder drove it until then. A holder whose renewals say that it hears no majority now counts as driving no gateway.

**Test.** `a_holder_that_goes_deaf_together_with_a_gateway_is_replaced_in_time`. Its worst is now 1.5 s on a healthy network. On a congested one the median is 1.35 s, and [a long spell of loss](loss-after-a-waited-lease.md) can still take what is left.
`an_election_does_not_wait_for_the_lease_of_a_gateway_that_went_deaf_with_the_holder` tests the second part.

**Cost.** None that could be measured.

**Tried.** With one response timeout alone, leases lapsed three times as often on a saturated network.
