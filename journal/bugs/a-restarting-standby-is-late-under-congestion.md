# A takeover beside a restarting standby is late on a congested network

**Showed.** The holder died within 100 ms of a standby's restart. 76 of 300 simulated takeovers passed 2 s, and the audit excused them.

**Cause.** Six round trips came one after another, after the standby's 1.5 s of silence.

**Fix.** [The gateways' word](an-old-image-hides-a-saved-write.md) overlaps the silence, which left 48 late. While the line stands still, a starting copy now also votes as soon as it has that word, which it asks for when it is due.
Shortly before, it backs a candidate and its claim, which lets that one fence but not drive, and keeps its request for a lease to answer at once. The `lease` model lets such a copy back any claim. The audit's excuse is gone. It lasted longest on a provisional line where some gateway cannot bear witness.

Of 1,200 runs, 6 were late while the claim was answered only after the word, and 2 are now, the worst at 2.17 s. The median fell from 1.54 to 1.44 s. In one, a link lost everything for over half a second, and spells of loss have no longest length. In the other, the standby's points took 1.7 s to come.
On a provisional line with a dead gateway, 13 of 120 were late.

Two more changes followed. A spell at the standby's start put off a gateway's first echo, and the whole wait for its word. Now a gateway that answers bars the later epochs' leases that are on their way,
so its first answer is enough once the standby's own silence is over. None of 1,000 runs is late. The `lease` model holds with that, G1 on any clocks included, and breaks without the bar.
And on a provisional line the standby backs a claim early without every gateway's word too. It names its ceiling, so the election, the fence and both syncs are over by the end of its silence. The median fell from 1.84 to 1.59 s, and 3 of 1,200 runs are late.
[A long spell of loss after that silence](loss-after-a-waited-lease.md) made each of them so.

**Test.** `output_is_back_in_time_beside_a_restarting_standby_on_a_congested_network`; `a_candidate_is_elected_while_the_restarting_standby_still_waits_for_the_gateways`;
`a_long_spell_of_loss_as_a_standby_restarts_does_not_make_a_takeover_late`; `a_restarting_standby_backs_a_claim_early_beside_a_dead_gateway_too`.

**Cost.** A few more probes at each start of a copy. Two more messages, `Witness` and `Word`, in protocol 8. A first lease that is on its way just as a copy starts is refused, and the next comes within a cycle.
