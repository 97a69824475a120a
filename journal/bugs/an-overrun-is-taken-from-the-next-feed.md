# An overrun is taken from the next feed

**Showed.** One phase gave 4 s of acid and then 6 s of water. The rack fell silent, and the acid ran for 6.2 s. After that true answer the water got 3.8 s, and the record said 10 s of 10.

**Cause.** `to_repeat` in `control/src/batch/clock.rs` was one pool, which was spent on any feed that is asked for.

**Fix.** [Each feed has its own share](../decisions/a-dose-is-counted-again-as-it-was-fed.md). What the logic never counts is an overrun, and the record names it.

**A wrong guess.** To spend it only on the feeds that were on is enough for a silent rack. After a blackout, 6.2 s may as well mean that a survivor went on to the water, so the person is asked about that feed too.

**Test.** `owners/recounts.rs`, the generated stories of `owners/feeds.rs`, and the console's `doses.py` on real processes. An outside test found it.
