# A hold's order outlasts the resume

**Showed.** A first step left a stirrer on and a pump off. A phase `on` hold flushed with the pump, and ended the stirrer. After one plain hold and resume, the pump ran and the stirrer stood, under an open feed.

**Cause.** `acquire` in `control/src/batch/equipment.rs` skips what belongs to the batch, and nothing puts back what the hold's phase has written over.

**Fix.** A hold's phase only borrows such points. The record has how it found them, and the resume puts them back. [Only work moves equipment](../decisions/only-work-moves-equipment.md) has the options.

**Test.** `what_a_holds_phase_has_changed_is_as_the_batch_left_it_after_the_resume`, in `crates/control/tests/line/owners/resumed.rs`. An outside test found it on real processes.
