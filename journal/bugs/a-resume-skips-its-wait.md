# A resume skips its wait

**Showed.** A phase waited in `Restarting` until the kettle was below 60 °C. Now its feed opens at 95 °C, and `baton check` says ok.

**Cause.** `Restarting` lasts one scan, whatever `Done` is.

**Open.** Either the phase may wait there, as it may in `Starting`, or `check` must refuse one that sets `Done` there.

**Test.** `crates/control/tests/line/owners/resumed.rs`, expected to fail. An outside test found it on real processes, too late for a fix to be tried with care.
