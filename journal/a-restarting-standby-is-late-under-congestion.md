# A takeover beside a restarting standby is late on a congested network

**Showed.** The holder died within 100 ms of a standby's restart. 76 of 300 simulated takeovers passed 2 s, and the audit excused them.

**Cause.** Six round trips came one after another, after the standby's 1.5 s of silence.

**Fix.** [The gateways' word](an-old-image-hides-a-saved-write.md) overlaps the silence, which left 48 late. While the line stands still, a starting copy now also votes as soon as it has that word, which it asks for when it is due.
Shortly before, it backs a candidate and its claim, which lets that one fence but not drive, and keeps its request for a lease to answer at once. The `lease` model lets such a copy back any claim. The audit's excuse is gone, except on a provisional line where some gateway cannot bear witness: there the copy still asks and syncs after its silence.

Of 1,200 runs, 6 were late while the claim was answered only after the word, and 2 are now, the worst at 2.17 s. The median fell from 1.54 to 1.44 s. In one, a link lost everything for over half a second, and spells of loss have no longest length. In the other, the standby's points took 1.7 s to come.
On a provisional line with a dead gateway, 13 of 120 are late. Both are in the README's known issues.

**Test.** `output_is_back_in_time_beside_a_restarting_standby_on_a_congested_network`; `a_candidate_is_elected_while_the_restarting_standby_still_waits_for_the_gateways`.

**Cost.** A few more probes at each start of a copy.
