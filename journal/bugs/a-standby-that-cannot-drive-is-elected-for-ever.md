# A standby that cannot drive is elected for ever

**Showed.** The holder died, and the next standby's long datagrams did not reach the gateway. Or the line was handed to a standby 400 ms from it. Output never resumed, though a third copy's links were perfect.

**Cause.** A claimant whose fence went unheard gave up after 600 ms and stood again at once. The voters protect a takeover that is under way, and each new epoch renewed that, so nobody else had a turn.
A holder that could not get a gateway's state held the outputs for 1.5 s, so two of those in a row were late too.

**Fix.** Turns go round from the last copy that was elected, and not from the last that was obeyed. One that was elected and not obeyed waits 200 ms more. A claimant that gives up tells the voters, who stop protecting it.
On a quiet network it gives up after 300 ms, and a holder that lacks a state falls silent after three cycles. The far standby [is no longer elected](a-slow-gateway-starves-the-rest.md).

**Test.** `standbys_whose_long_datagrams_are_lost_give_way_to_one_that_can_drive`, with up to three such standbys among five copies, `standbys_that_get_no_long_datagram_give_way_to_one_that_can_drive`
and `a_standby_that_is_far_from_the_gateway_does_not_keep_the_line_dark`. The simulator has two new faults for them, `Delay` and `Narrow`.

**Cost.** One new message, `Withdraw`, in protocol 7. Each such standby still costs its turn: up to half a second on a healthy network, and more on a bad one.
