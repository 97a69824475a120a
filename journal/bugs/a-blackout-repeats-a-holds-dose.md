# A blackout repeats a hold's dose

**Found by** an outside test.

**It showed** as 5.9 s of inhibitor in place of 3, with nobody there, in a batch that had long been held.

**Cause.** After a recall a held phase ran `Holding` again, so that its loops would be as a hold leaves them.

**Fix.** It stays `Held`. Its [checkpoint](../decisions/a-phases-checkpoint.md) says which loops the hold has left on a setpoint or an output, and those go on.
To run just one scan of `Holding` with the valves withheld was rejected: a hold that doses through a loop would leave that on.

**Test.** `a_blackout_in_a_hold_repeats_no_dose_of_the_work_or_the_hold`, in `crates/control/tests/line/owners/timed.rs`.

**Cost.** A word for each setpoint or output that a phase assigns to. With no checkpoint, as under protocol 14, `Holding` still runs again.
