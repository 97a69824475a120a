# A blind majority's write yields to a halt

**Found by** a review of the design. It had been listed as a limit.

**How it showed.** A majority that was hidden from a survivor saved a write after the survivor's halt. Control took it back.

**Cause.** Drift left the order in doubt, and in doubt the halt stood.

**Fix.** [A write has witnesses](../decisions/a-write-has-witnesses.md). A hidden majority has none, and refuses it.

**Test.** `a_hidden_majority_saves_halts_and_settings_but_nothing_that_could_lift_a_survivors_halt`.

**Cost.** That refusal.
