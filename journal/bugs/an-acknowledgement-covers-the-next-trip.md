# An acknowledgement covered the next trip

**Found by** an outside test, which reset and started a pump, and had another interlock trip it 0.3 s later.

**It showed** as a new trip that was already acknowledged, and had no line in the journal.

**Cause.** The ledger knows an alarm by its name and priority, and ends it only after two looks without it.

**Fix.** Each copy notes when a trip's version changes, or a force is replaced. The leader raises an alarm again if its cause is later than its line. Comparing texts would miss the same interlock twice, and a cause in the ledger's line would need a new format.

**Test.** `an_acknowledgement_outlasts_a_handover_but_covers_no_later_trip_or_force`.

**Cost.** The new trip still reads as acknowledged for up to 2 s.
