# A dose counts behind a cut-off

**Found by** a developer, as what two other fixes left.

**How it showed.** A phase asked for 4 s of feed. A program, or a calculation on a good reading, shut the valve after one. The step was complete on time.

**Cause.** Its clock stops only for a bad reading or an operator's point.

**At first there was no fix.** To stop it for any shut follower was tried, and [held a soak at its thermostat](a-soak-holds-once-it-is-warm.md). To look through programs was tried, and [held a batch for a lamp](a-far-lamp-holds-a-batch.md).

**Fixed by a redesign.** [A dose is an interval](../decisions/a-dose-is-an-interval.md). The clock is the valve's. A soak says `clock = []`.

**Test.** `a_dose_does_not_count_while_a_program_or_a_cut_off_keeps_its_valve_shut`, in `crates/control/tests/line/owners/chains.rs`.
