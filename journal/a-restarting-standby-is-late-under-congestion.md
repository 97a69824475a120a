# A takeover beside a restarting standby is late on a congested network

**Showed.** The holder died within 100 ms of a standby's restart. 76 of 300 simulated takeovers passed 2 s, and the audit excused them.

**Cause.** Six round trips came one after another, after the standby's 1.5 s of silence.

**Fix.** [The gateways' word](an-old-image-hides-a-saved-write.md) overlaps the silence, which left 48 late. While the line stands still, a starting copy now also votes as soon as it has that word, which it asks for when it is due.
Shortly before, it backs a candidate, which commits nobody, and keeps that one's claim to answer at once. The audit's excuse is gone, except on a provisional line where some gateway cannot bear witness: there the copy still asks and syncs after its silence.

Of 2,400 runs, 5 were still late, the worst at 2.07 s. Spells of loss have no longest length.

**Test.** `output_is_back_in_time_beside_a_restarting_standby_on_a_congested_network`.

**Cost.** A few more probes at each start of a copy.
