# A blackout repeats a finished dose

**Found by** an outside test.

**It showed** with acid for 12 s beside water for 30 s. After a hold at 16 s, a blackout and a resume, the acid had run for 24 s.

**Cause.** A report had only the timers that had time left.

**Fix.** A phase gets all its variables back from its [checkpoint](../decisions/a-phases-checkpoint.md).

**Test.** `a_blackout_in_a_hold_repeats_no_dose_of_the_work_or_the_hold`, in `crates/control/tests/line/owners/timed.rs`.

**Cost.** That of the checkpoint.
