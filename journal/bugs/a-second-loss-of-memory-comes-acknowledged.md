# A second loss of memory came acknowledged

**Found by** an outside test, with two blackouts in a row.

**It showed** as `SYS-APPROXIMATE` staying acknowledged, with no second line in the journal.

**Cause.** That alarm stands for ten minutes, so the ledger never saw it end.

**Fix.** As for [a second trip](an-acknowledgement-covers-the-next-trip.md). No copy remembers the first after a blackout, so the time of the loss comes from the age that the gateway gives.

**Test.** `an_acknowledgement_covers_no_later_loss_of_memory`.

**Cost.** It compares two copies' times of day. A leader whose clock is ahead may raise the alarm once too often. One that is behind by more than the time between the two may miss the second.
