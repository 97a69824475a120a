# A resume skips its wait

**Showed.** A phase waited in `Restarting` until the kettle was below 60 °C. Now its feed opens at 95 °C, and `baton check` says ok.

**Cause.** `Restarting` lasts one scan, whatever `Done` is.

**Fix.** `baton check` refuses a phase that waits, or opens a valve, only in `Restarting`, and says to do that in `Running`. [Only work moves equipment](../decisions/only-work-moves-equipment.md) says why it may not wait there.

**Test.** `logic_that_is_kept_for_a_hold_or_a_resume_is_refused_however_it_is_written`, in `crates/control/tests/line/owners/refusals.rs`. An outside test found it on real processes.
