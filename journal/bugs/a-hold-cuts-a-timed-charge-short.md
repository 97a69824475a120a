# A hold cuts a timed charge short

**Found by** an outside test, on real processes.

**How it showed.** A `TON` timed a dose of 6 s, and the batch was held for 6 s. The valve was open for 1.1 s, and the batch was complete.

**Cause.** A phase's clock ran on while it was held.

**Fix.** It runs ahead during a hold, and is put back when the work goes on. See [the design](../decisions/every-output-has-an-owner.md).

**What would not do.** To stop the clock in a hold: a flush that a timer ends would never end.

**Test.** `a_hold_takes_nothing_from_a_timed_charge_wherever_its_timer_is_called_and_has_timers_of_its_own`.

**Cost.** None.
