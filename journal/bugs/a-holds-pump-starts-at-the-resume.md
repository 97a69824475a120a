# A hold's pump starts at the resume

**Showed.** A phase assigned a pump's command in the `ELSE` of a `CASE State`. Release 0.3.0 ran the pump in the hold. Now it is off in the hold, starts at the resume, and runs until the batch ends. `baton check` says ok.

**Cause.** `put_off` in `control/src/batch/logic.rs` makes an order that is assigned in `Held` a standing one.

**Fix.** `baton check` refuses a phase that asks anything but rest of the plant because it is `Held`, and names `on = ["hold"]`. To drop a paused phase's orders would lose a stop that it gives only once. [Only work moves equipment](../decisions/only-work-moves-equipment.md) has the rest.

**Test.** `logic_that_is_kept_for_a_hold_or_a_resume_is_refused_however_it_is_written`, in `crates/control/tests/line/owners/refusals.rs`. An outside test found it on real processes.
