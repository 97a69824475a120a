# A verdict is erased for a calculation

**Found by** a developer, by reading.

**How it showed.** A valve followed `MIN(TEST.Acid, FIX.On)`. It never opened, since the verdict went back to false with its step. Release 0.2.0 kept every output.

**Cause.** A switch rests with its step whenever that can open nothing.

**At first there was no fix.** The valve stays in its safe state.

**Two attempts, which were undone.** The first kept a switch that is combined with any other phase's. That kept `FIX.On` too, and the valve stayed open.
The second kept it if it moves a follower only together with a switch of a phase that a recipe runs later. An outside test showed that this [kept a feed open](a-later-stir-keeps-a-feed-open.md). A verdict and a request have the same form, `MIN(A.X, B.Y)`.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). The later phase owns the valve, and the earlier one's output is data.

**Test.** `a_verdict_stays_for_a_later_owner_and_a_feed_ends_with_its_own_step`, in `crates/control/tests/line/owners/chains.rs`.
