# A hold resets a phase's own count

**Showed.** A phase added up the time for which its flow showed, and set that to zero whenever the flow stopped. After one hold at 22 s it fed for 51.7 s of 30, and completed. The record has the true time. With no hold it fed for 30 s.

**Cause.** A paused phase is still scanned, and the hold has stopped its flow. Control [puts back a running `TON`](../decisions/a-dose-is-counted-again-as-it-was-fed.md#what-the-logic-sees), but cannot tell which other variable is a count.
With the reset inside `IF State = Running`, and a meter that has no lag, the same story gave 30 s. A meter that lags was not tried.

**Fix.** `control/src/batch/counts.rs` tries when the feed would end with each change that the shut feed has brought, and keeps none that would prolong it. So it need not know what a count looks like.

| Option | Why not |
|---|---|
| Refuse a count that is reset under a reading | It needs the flow of data and of control. A flag between the two fools it, and a sequence that zeroes its count for the next stage looks the same |
| Show a paused dose its past readings | Its outputs would freeze, and its guard against a dry run would never fire |
| Let no variable return to its initial value | It misses a count that is kept as the time of its start |

It costs some 75 scans of the phase in a cycle, and only while a paused dose changes a variable. Six forms of count now give 30 s, with a meter that lags and one that does not. `TON`s keep their own rule, which also moves their start.

**Test.** `a_hold_repeats_no_dose_whose_logic_resets_its_own_count`.
