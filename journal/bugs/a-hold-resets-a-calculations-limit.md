# A hold resets a calculation's limit

**Found by** a developer.

**How it showed.** A valve followed `KG > P.Out`. A hold opened it.

**Cause.** An output that an actuator follows shows its initial value while nobody owns it. That shuts a request, but lowers a limit.

**Fix.** None yet. The trial that guards a complete step's outputs covers only switches. Used for a hold, it would leave open a feed behind `SEL(TEMP > 90, P.Want, 0)`, which is worse.

**Test.** `a_hold_keeps_the_limit_by_which_a_calculation_opens_a_valve`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** The test is expected to fail.
