# An answer stops the hold's stirrer

**Showed.** A phase `on` hold kept a stirrer going. When the operator said how long the held step had fed, the stirrer stopped until the resume.

**Cause.** `work_on` in `control/src/batch/equipment.rs` keeps a feed shut, whoever owns it, once a held step has time to count again.

**Open.** That should apply only while the step itself is at work.

**Test.** `crates/control/tests/line/owners/resumed.rs`, expected to fail. An outside test found it on real processes, too late for a fix to be tried with care.
