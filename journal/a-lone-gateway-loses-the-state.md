# A line's only gateway loses the state when it restarts

**Showed.** The only gateway restarted, and every copy kept running. The start was approximate: an alarm's delay of 600 s counted as over, and tripped
a pump.

**Cause.** The lease lapsed during the gateway's silence. A state was kept only within its epoch, and another copy won the next.

**Fix.** When every gateway has just restarted, the last holder stands first. It keeps its states for a life of the gateway that started under its own
fence and still holds none, since nobody else can then have driven. It has this head start once: a fence ends it, so a copy that cannot drive does not
keep winning.

At first the gateway's fence was the only evidence. A gateway with an old disk and no log forgot a successor, and the holder before that one brought back its old state. So
the holder's claims must also have followed one another round by round: had a majority elected another copy, it would have skipped one.

**Test.** `the_last_holder_gives_a_restarted_line_of_gateways_their_states_back`, and
`a_holder_that_missed_a_successor_does_not_bring_back_its_old_state` and `nor_does_it_when_the_gateway_has_forgotten_that_successor` for the other side.

**Cost.** If the holder has died too, its successor stands a cycle later. If the holder is slower than that to stand, or needs a token, the start is still approximate,
and says so.

**On a lossy network** another copy still won: at 10% loss in 20 to 50 runs of 100, by the number of gateways. The holder had probed the gateways while they were down, took their silence for a queue, and so repeated
its first questions only after 200 ms. It now forgets those probes when it hears a gateway's new life. Once all the gateways are back it also stands at once, since it needs no complaint to know that nobody drives.
None of 720 runs at 10% loss is approximate now (`so_it_does_on_a_network_that_loses_a_tenth`).

**Tried.** A head start of eight cycles for a holder that says that it is standing. If it need only say so, it puts output off by 0.7 s whenever the gateways cannot hear it, which is past the 2 s.
If it must also have been answered by every gateway, it saved 5 of 53 approximate starts in 720 congested runs.

**Still open** as `restarted-gateways-lose-a-living-state`. On the congested network another copy wins in 1 run of 10, where it was 4. `and_on_a_congested_one` is expected to fail.
