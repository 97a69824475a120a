# An ended force leaves a pump on

**Found by** an outside test, on real processes.

**How it showed.** A revision removed the motor block of a forced pump. When the force ended, the pump stayed on.

**Cause.** The carry made the actuator safe once. The force then put back the position that it had noted, which was its own.

**Fix.** Abandonment is a state, and the sweep applies it in every step. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_forced_pump_whose_block_is_removed_stops_when_the_force_ends`.

**Cost.** None.
