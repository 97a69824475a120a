# An overrun is taken from the next feed

**Showed.** One phase gave 4 s of acid and then 6 s of water. The rack fell silent, and the acid ran for 6.2 s. After that true answer the water got 3.8 s, and the record said 10 s of 10.

**Cause.** `to_repeat` in `control/src/batch/clock.rs` is one pool, which is spent on any feed that is asked for.

**Open.** It should be spent only on the feeds that were on in the doubt. What is left is an overrun, and belongs in the record.

**Test.** `crates/control/tests/line/owners/resumed.rs`, expected to fail. An outside test found it on real processes, too late for a fix to be tried with care.
