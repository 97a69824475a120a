# A verdict is erased for a calculation

**Found by** a developer, by reading.

**How it showed.** A valve followed `MIN(TEST.Acid, FIX.On)`. It never opened, since the verdict went back to false with its step. Release 0.2.0 kept every output.

**Cause.** A switch rested with its step whenever that could open nothing.

**Fix.** It stays if it moves a follower only together with a switch of a phase that a recipe runs later. The first try kept it for any other phase's switch. That kept `FIX.On` too, and the valve stayed open.

**Test.** `a_complete_steps_switch_stays_if_it_opens_a_valve_only_together_with_a_later_phases`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** If recipes run two such phases in both orders, both switches stay while the batch runs, so each phase must withdraw its own.
