# A dose runs again after a blackout and a reseed

**Showed.** The line was reseeded from a copy that had missed a dose. The client repeated its request, and the dose ran again.

**Cause.** A gateway refused a reused id only within one life.

**Fix.** Each log file's `start` lists the actions that ended in the last 75 minutes of running, up to 16,384, and a new life refuses their ids with
409. It does not give the old outcome, since it cannot tell a repeat from a reuse that the copies have rightly forgotten. The audit no longer excuses
a second run.

**Tried.** At first only actions that had run were kept. A run under load then showed a `refused` dose that ran after a reseed, so refusals and
expiries are now logged and kept too. And the log was never synced, so a blackout could take the last half minute of ids with it. A thread now syncs it after each
decision on an action.

**Test.** `a_dose_that_is_asked_for_again_after_a_blackout_and_a_reseed_does_not_run_again`,
`a_dose_that_has_ended_is_found_behind_later_files_and_lives_for_75_minutes_of_running`, `a_reseed_is_no_excuse_for_running_an_action_again`,
`the_log_is_synced_after_a_decision_on_an_action_and_not_after_a_cycle`, `a_gateway_has_the_kernel_sync_its_log_after_an_action`.

**Cost.** Two new kinds of record, and a new field in the log of about 90 bytes for each action. One sync for each action, which nothing waits for.

An id could still be lost with the gateway's disk, or in a power cut before the sync had ended. [The line now stops there](a-forgotten-dose-runs-again.md).
