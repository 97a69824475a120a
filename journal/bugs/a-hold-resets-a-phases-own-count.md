# A hold resets a phase's own count

It is still open.

**Showed.** A phase added up the time for which its flow showed, and set that to zero whenever the flow stopped. After one hold at 22 s it fed for 51.7 s of 30, and completed. The record has the true time. With no hold it fed for 30 s.

**Cause.** A paused phase is still scanned, and the hold has stopped its flow. Control [puts back a running `TON`](../decisions/a-dose-is-counted-again-as-it-was-fed.md#what-the-logic-sees), but cannot tell which other variable is a count.
With the reset inside `IF State = Running`, and a meter that has no lag, the same story gave 30 s. A meter that lags was not tried.

**Test.** `a_hold_repeats_no_dose_whose_logic_resets_its_own_count`.
