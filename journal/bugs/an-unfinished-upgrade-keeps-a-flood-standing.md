# A flood of alarms stood on until an upgrade was finished

**Found by** an outside test.

**How it showed.** Under protocol 14, 730 of 1,000 alarms still stood 20 s after their cause had gone. They stayed acknowledged when it returned. Release 0.2.0 did better.

**Cause.** An alarm that waits for its turn notes a change in a word that only protocol 15 has, and clears its timer. Under 14 the note was lost, and the whole delay began again.

**Fix.** Under 14 the timer is put back, so each step finds the delay over until the alarm has its turn.

**Test.** `a_flood_clears_after_one_delay_under_either_protocol`.

**Cost.** None.
