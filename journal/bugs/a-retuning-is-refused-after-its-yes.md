# A retuning is refused after its yes

**Found by** an outside test of [an earlier fix](a-stale-plan-is-applied.md).

**It showed** in 13 of 20 applies that retuned eight noisy loops, on a line that nobody touched.

**Cause.** The second plan was compared with the first move by move, and noise decides the small ones.

**Fix.** An unlisted move counts only if it shuts its actuator, or is of 10% or more.

**Test.** `only_a_stop_or_a_move_beyond_noise_needs_a_new_answer`, in `crates/admin/tests/plan.rs`.
