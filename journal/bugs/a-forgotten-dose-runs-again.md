# A dose that everybody has forgotten runs again

**Showed.** A dose was answered `refused`. The line was reseeded from a copy that never knew of it, and its gateway was then given an empty disk. A repeat of the request opened the valve.
With the two losses in the other order, a dose that had run ran again.

**Cause.** An id is kept twice, by the copies and in the gateway's log. Neither knew when it had lost some, so an id that both lacked passed for new.

**Fix.** Each now knows. A reseed leaves an entry in the ledger, which is kept like an id. A gateway's log has a *gap* for 75 minutes if it is missing, if its last file is not the very one that
the last life wrote (an image), if the machine has booted since (a power cut may have taken its end), or if it has overflowed. The gateway says so with every stamp.
While both hold, the copies save no new id for that gateway, and answer 409 with the reason, unless the client says that its id is `fresh`.

To sync the log before a valve opens would have closed only the power cut, and let a slow disk expire every dose.
To trust a log that was closed cleanly before a reboot is not sound, since an image of one looks the same. Neither was built.

**Test.** `a_dose_does_not_run_again_after_a_reseed_though_its_gateway_has_lost_the_record`, `a_gateway_that_loses_its_log_after_a_reseed_starts_no_id_that_the_copies_lack`,
`a_log_from_an_image_or_from_before_a_power_cut_has_a_gap_for_75_minutes_of_running`, `after_a_reseed_and_a_lost_log_only_a_fresh_id_runs`.

**Cost.** After both losses, new doses at that gateway need `fresh` for up to 75 minutes. Protocol 8: a byte in each report. Two fields and one kind of record in the log.

**That refused sound doses,** for 75 minutes, even if an hour lay between the two losses. So now whichever side has a gap reads the other's ids, a datagram every half second (`points/src/refill.rs`). Only a side with no gap answers.

- After a reseed each copy reads each gateway's list. It marks those ids with a ballot higher than any contest reaches, and then notes that it has that gateway's, for that reseed. Both are promises, so the file's format is the same, and
  a starting copy gets them in one snapshot. It waits for `action_deadline` first, since a returning copy could still have a given-up action run.
- A gateway with a gap reads the lists of a majority, and logs the ids that it lacked in one record. A copy leaves out actions for the gateway's present life, which may have yet to run. It does not answer while it has a mere proposal
  from an earlier life: that may have run, or may leave its id free.

The tests are `a_dose_that_nobody_has_asked_for_before_runs_after_a_reseed_and_a_lost_log` and the five after it. A repeat of a given-up id is now usually told that the id is used, and not that nobody knows. Both are 409.
It costs one message in protocol 9 and one kind of record in the log. A gateway that has rebooted may refuse a second use of an id for 75 minutes longer.

**Still open** as `a-new-dose-is-refused-after-a-reseed`, if both are lost before either has been refilled. No fix is possible. Take two runs in which C is cut off, and then the other disks and the log are destroyed. In one a dose had run
(`a_dose_does_not_run_again_after_a_reseed_though_its_gateway_has_lost_the_record`), and in the other nobody had asked for it (`a_new_dose_runs_though_the_log_was_lost_together_with_most_disks`, which is expected to fail).
All that is left is the same in both, and so is the request. It must not run in the first. A log that has been through a reboot may be an image, and so is no better than none.
