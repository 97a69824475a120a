# A timed charge overruns after the safe state

**Found by** an outside test, on real processes.

**How it showed.** A gateway was cut off for 5 s, and a program's dose of 6 s took 9.

**Cause.** The clock left out the whole gap, though the valve had been open for `hold_ms` of it. A test asserted just that.

**Fix.** It counts `hold_ms` of such a gap. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_programs_time_stands_still_while_its_actuators_are_in_their_safe_states`.

**Cost.** None.
