# A switch drops a bridge's correction

**Found by** an outside test.

**Showed.** A bridge was out for 1.5 s with a move from 60% to 5% in hand, which it then delivered. The operator's 65% was saved meanwhile, and the pair switched. The valve ended at 5%, with no alarm.
Of 75 random outages behind a pair, 12 ended wrongly, all with a switch or a handover. None of 75 did behind a single gateway.

**Cause.** Only the writer knew that a move away from safe was still to be delivered. The holder explains a new writer's readings at the switch, but this device was read later.
[The loop made a move again](../decisions/a-saved-move-is-the-last-word.md) only toward safe, and so never for a valve that holds.

**Fix.** The loop keeps its order's date, and makes any move again that is within `action_deadline_ms`. It does not after the safe state or a single gateway's restart, nor at a valve that is found safe, where a watchdog may have put it.
The gateway gets the same date, so the deadline does not begin again. A move toward safe is now also made again after a restart that came between control's step and the write. The same 75 outages then all ended rightly.

**The cost.** A move by hand at the device is overruled, if that was out of reach and an operator's order is under 5 s old.

**Test.** `crates/control/tests/line/undelivered_moves.rs`.
