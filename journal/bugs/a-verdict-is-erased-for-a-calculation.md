# A verdict is erased for a calculation

**Found by** a developer, by reading.

**How it showed.** A valve followed `MIN(TEST.Acid, FIX.On)`. It never opened, since the verdict went back to false with its step. Release 0.2.0 kept every output.

**Cause.** A switch rests with its step whenever that can open nothing.

**Fix.** None. The valve stays in its safe state.

**Two attempts, which were undone.** The first kept a switch that is combined with any other phase's. That kept `FIX.On` too, and the valve stayed open.
The second kept it if it moves a follower only together with a switch of a phase that a recipe runs later. An outside test showed that this [kept a feed open](a-later-stir-keeps-a-feed-open.md). A verdict and a request have the same form, `MIN(A.X, B.Y)`.

**Test.** `a_complete_steps_switch_stays_if_it_opens_a_valve_only_together_with_a_later_phases`, in `crates/control/tests/line/owners/chains.rs`, is expected to fail.
