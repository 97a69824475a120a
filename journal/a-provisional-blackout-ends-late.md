# Output is late when a provisional majority is completed after a blackout

**Showed.** Four of 32,000 fresh seeds failed at `274d37e`. In 60001509, one copy and the gateways had been back from a blackout for 3 s when a second copy started. The gateways were ready 2.2 s later, and driven after 2.6 s.
Two of the others, 61011760 and 61013734, are [the gateway that waits out a lease](a-gateway-waits-out-a-lease-for-nothing.md). In 60000004 the judge seems to be wrong: it takes two integral steps, the first while the valve was out of reach, for one bump. It was left as it is.

**Cause.** Not fully traced. A rebooted gateway [must hear most copies](an-image-can-hide-a-generation.md), which makes it wait for the second one, and the election comes after that.

**Fix.** None has been tried.

**Test.** `a_provisional_majority_that_is_completed_late_after_a_blackout_drives_within_two_seconds` is expected to fail. It takes 2.1 s.

**Cost.** None.
