# A hold waits for a frozen timer

**Found by** an outside test, on real processes.

**How it showed.** `Holding` waited for a `TON` that had begun a second before the hold, and never ended.

**Cause.** Every timer that was going at a hold was frozen, in case it timed a dose.

**Fix.** Timers run in a hold, and a resume puts the work's back. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** That alone: logic which ends a stage in any state would cut its dose short. So while a `Held` phase is at rest, a timer of the work stops just short of its end, unless that end would change what the phase assigns or asks.

**Test.** `a_hold_can_wait_for_a_timer_that_began_before_it`.

**Cost.** One more word for each timer, and a trial scan while one is about to end.
