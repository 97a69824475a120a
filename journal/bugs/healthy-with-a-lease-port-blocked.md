# A line was `healthy` though a blocked lease port would have spoiled a takeover

**Showed.** Only the lease port was blocked, between two standbys or from a standby to a gateway. No copy found anything amiss.

**Cause.** Nothing used those links until the holder was gone.

**Fix.** A standby pings each gateway and each other standby every 600 ms, and with every cycle once an answer is missed. After 1.75 s without one it names the node among its waits.
The pings decide nothing else, and stop while there is no holder, so that they add nothing to a takeover. A link that was found blocked stays so until it answers.

**Test.** `two_standbys_learn_that_only_their_lease_ports_are_cut_apart`, `a_standby_names_a_lease_port_that_is_blocked_one_way_within_two_seconds`, `a_blocked_lease_port_is_not_forgotten_at_a_handover`,
`no_link_is_called_blocked_for_loss_or_congestion`, `a_serving_copy_names_the_nodes_whose_lease_ports_do_not_answer`.

**Tried.** At first a holder's links counted as sound for as long as it held the line. One that lost the line over a blocked port then named it only 2.5 s after the fault. A gateway's link now counts from when that gateway last
showed that it hears the holder (`a_holder_that_a_blocked_lease_port_has_cost_the_line_names_it_within_two_seconds`).

**Cost.** Two new messages, in protocol 8. With four gateways they take about 2 kB/s on a line of three copies, and 5 kB/s on one of five.
