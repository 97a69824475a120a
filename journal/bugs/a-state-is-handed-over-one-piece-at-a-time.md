# A state is handed over one piece at a time

**Showed.** The holder and a gateway died together, on a congested network with a full queue. With a state of real size, 16 of 2,000 simulated takeovers passed 2 s.

**Cause.** A piece was taken for lost after 100 ms, which is less than that network's round trip. After one lost burst the successor was taken for silent, and got one piece for each receipt.

**Fix.** On a slow network no peer is taken for silent in a state's transfer, and if it loses too, pieces go twice in each response timeout.
The last seeds that were late had lost an epoch's first commands until their steps were too old. So the holder now repeats its first ten commands, and not five, until one is *committed*,
and a gateway that must reject a command for the age of its earlier steps begins its repeats afresh. One that has had no command for 400 ms gets the last one again and again, so that its lease does not lapse just as its link returns.

**Test.** `a_state_of_real_size_is_handed_over_in_time_when_the_holder_dies_with_a_gateway`, and `with_fixed_patience_a_lost_burst_costs_one_wait_and_no_round_trip`.
About 1 in 2,000 is still late. That network is worse than G4 asks, a lease of 1.5 s must be waited out, and spells of loss have no longest length.
In the story of a gateway that dies during a takeover on that network, 2 of 9,000 seeds are late.

**Cost.** More bytes for a moment, during a takeover on a lossy network.
