# A hold's order outlasts the resume

**Showed.** A first step left a stirrer on and a pump off. A phase `on` hold flushed with the pump, and ended the stirrer. After one plain hold and resume, the pump ran and the stirrer stood, under an open feed.

**Cause.** `acquire` in `control/src/batch/equipment.rs` skips what belongs to the batch, and nothing puts back what the hold's phase has written over.

**Open.** The batch should keep what its complete steps last asked of such equipment, and ask it again at the resume.

**Test.** `crates/control/tests/line/owners/resumed.rs`, expected to fail. An outside test found it on real processes, too late for a fix to be tried with care.
