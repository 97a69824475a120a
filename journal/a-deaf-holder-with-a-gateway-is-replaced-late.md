# A holder that goes deaf together with a gateway is replaced late

**Showed.** On a healthy network, the holder and one gateway of two stopped hearing the rest, who still heard them. The other gateway waited up to 2.2 s.

**Cause.** The holder went on asking for leases with fresh stamps, though no votes came back, and the voters signed each. The successor could not fence the deaf gateway, and waited out the last of them.

**Fix.** Once a request has lacked its majority for two response timeouts, it is only repeated. A gateway that has just started still gets a new one.

**Test.** `a_holder_that_goes_deaf_together_with_a_gateway_is_replaced_in_time`. Its worst is now 1.5 s on a healthy network, and 1.8 on a congested one.

**Cost.** None that could be measured: 400 minutes on a saturated network had 12 lapses of a lease, against 10.
