# A dead survivor gets a second turn

**Showed.** Seed 31004277. A majority returned and elected the survivor, which died in that instant. A gateway that the token named was away, and output took 2.2 s.

**Cause.** The voters waited 300 ms for their claimant, and then gave it a survivor's long turn all over again. The other gateways then [waited out their co-signatures](a-fast-gateway-lets-two-copies-drive.md), counting only from the next holder's first lease.

**Fix.** A survivor that has claimed an epoch has had its long turn. That saved 0.27 s, and the story still took 2.1 s in one draw of four.
Now every copy [times the gateways' wait](a-gateway-waits-out-a-lease-for-nothing.md) from the last co-signature, so it runs during both elections.

**Test.** `a_survivor_that_dies_as_the_majority_elects_it_is_not_given_a_second_turn`, `output_is_in_time_on_a_slow_network_if_a_survivor_dies_as_the_majority_elects_it`.
`a_majority_that_returns_after_the_survivor_and_a_gateway_have_died_drives_in_time` has two dead copies' turns before the wait. With the copies' timing taken out again, it fails at 2.27 s.

**Cost.** None.
