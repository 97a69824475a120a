# An answer stops the hold's stirrer

**Showed.** A phase `on` hold kept a stirrer going. When the operator said how long the held step had fed, the stirrer stopped until the resume.

**Cause.** `work_on` in `control/src/batch/equipment.rs` keeps a feed shut, whoever owns it, once a held step has time to count again.

**Fix.** That applies only while the step is at work, or its batch runs.

**Test.** `an_answer_about_a_dose_leaves_the_stirrer_of_a_holds_phase_running`, in `crates/control/tests/line/owners/resumed.rs`. An outside test found it on real processes.
