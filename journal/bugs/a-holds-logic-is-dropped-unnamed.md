# A hold's logic is dropped, and no edit is named

**Showed.** `COOL := State = Held` opened a cooling valve in 0.3.0. Now the valve stays shut, and `baton check` says ok.

**Cause.** `model/src/config/programs/owns.rs` asks about `Held` only if the phase leaves a motor or a loop to its batch.

**Fix.** `baton check` works out what a scan can assign in `Held`, and refuses what `Running` would not. [Only work moves equipment](../decisions/only-work-moves-equipment.md) says how.

**Test.** `logic_that_is_kept_for_a_hold_or_a_resume_is_refused_however_it_is_written`, in `crates/control/tests/line/owners/refusals.rs`. An outside test found it on real processes.
