# After a blackout in a reseed, a valve never takes a saved write

**Showed.** In the simulator, three copies of four were emptied, and the power failed just after the reseeding token. Afterwards a write was saved, and the valve never took it.

**Cause.** A reseed fills the point logs first. Each copy saves a ceiling only once it has caught up, and has heard of a lease granted under the token. A blackout in between, which ends the token, leaves whole points and too few ceilings.
Nobody may vote then, so nobody drives. The write was taken only because the simulator's client speaks to the point plane directly: a real copy says `catching_up` until it can vote, and answers 503.
Its status [asks for another reseed](status-advises-reconnecting-connected-copies.md), as it does after a blackout a moment sooner, and after that the valve takes the write. So the line had stopped safely, and lost nothing.

**Fix.** None in the controller: in any order of steps, a blackout can come before a majority's disks are whole. The runbook now says to grant again, and the simulator's operator does so.

**Test.** `after_a_blackout_in_a_reseed_the_line_drives_or_asks_for_another_and_loses_no_write`, on 3 to 5 copies at thirty moments each.

**Cost.** None.
