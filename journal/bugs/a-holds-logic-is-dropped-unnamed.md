# A hold's logic is dropped, and no edit is named

**Showed.** `COOL := State = Held` opened a cooling valve in 0.3.0. Now the valve stays shut, and `baton check` says ok.

**Cause.** `model/src/config/programs/owns.rs` asks about `Held` only if the phase leaves a motor or a loop to its batch.

**Open.** `check` should refuse it, and name `on = ["hold"]`.

**Test.** `crates/control/tests/line/owners/resumed.rs`, expected to fail. An outside test found it on real processes, too late for a fix to be tried with care.
