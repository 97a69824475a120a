# A paused majority's write passes for later

**Found by** a review of the design. It had been listed as a limit.

**How it showed.** A saved write lifted a survivor's later halt, after its copies had been paused with their clocks.

**Cause.** They gave too small an age for it.

**Fix.** [A write has witnesses](../decisions/a-write-has-witnesses.md).

**Test.** `a_write_that_the_survivor_missed_lifts_no_later_halt_whoever_is_paused`, and `a_hidden_majority_saves_halts_and_settings_but_nothing_that_could_lift_a_survivors_halt`.

**Cost.** See the decision.
