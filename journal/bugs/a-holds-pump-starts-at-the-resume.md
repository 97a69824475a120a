# A hold's pump starts at the resume

**Showed.** A phase assigned a pump's command in the `ELSE` of a `CASE State`. Release 0.3.0 ran the pump in the hold. Now it is off in the hold, starts at the resume, and runs until the batch ends. `baton check` says ok.

**Cause.** `put_off` in `control/src/batch/logic.rs` makes an order that is assigned in `Held` a standing one.

**Open.** A paused phase's orders could be dropped, and not kept. Better still, `check` could refuse any phase whose assignments to equipment depend on `Held`, which would end [its sibling](a-holds-logic-is-dropped-unnamed.md) too.

**Test.** `crates/control/tests/line/owners/resumed.rs`, expected to fail. An outside test found it on real processes, too late for a fix to be tried with care.
