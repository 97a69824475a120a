# A dose that everybody has forgotten runs again

**Showed.** A dose was answered `refused`. The line was reseeded from a copy that never knew of it, and its gateway was then given an empty disk. A repeat of the request opened the valve.
With the two losses in the other order, a dose that had run ran again.

**Cause.** An id is kept twice, by the copies and in the gateway's log. Neither knew when it had lost some, so an id that both lacked passed for new.

**Fix.** Each now knows. A reseed leaves an entry in the ledger, which is kept like an id. A gateway's log has a *gap* for 75 minutes if it is missing, if its last file is not the very one that
the last life wrote (an image), if the machine has booted since (a power cut may have taken its end), or if it has overflowed. The gateway says so with every stamp.
While both hold, the copies save no new id for that gateway, and answer 409 with the reason, unless the client says that its id is `fresh`.

To sync the log before a valve opens would have closed only the power cut, and let a slow disk expire every dose. To refill the ledger from the logs would spare the
refusals only when the log is lost second, and the reverse only when it is lost first. Either needs a transfer of up to 16,384 ids, and a saved word that it is complete.
To trust a log that was closed cleanly before a reboot is not sound, since an image of one looks the same. None of these was built: a refusal moves nothing, and `fresh` gets round it.

**Test.** `a_dose_does_not_run_again_after_a_reseed_though_its_gateway_has_lost_the_record`, `a_gateway_that_loses_its_log_after_a_reseed_starts_no_id_that_the_copies_lack`,
`a_log_from_an_image_or_from_before_a_power_cut_has_a_gap_for_75_minutes_of_running`, `after_a_reseed_and_a_lost_log_only_a_fresh_id_runs`.

**Cost.** After both losses, new doses at that gateway need `fresh` for up to 75 minutes. Protocol 8: a byte in each report. Two fields and one kind of record in the log.

**Still open** as `a-new-dose-is-refused-after-a-reseed`, since that refuses sound doses. `a_dose_that_nobody_has_asked_for_before_runs_after_a_reseed_and_a_lost_log` is expected to fail.
