# The audit asked for output from lapsed settings

**Found by** seed 377 of the storm of halts and lifts, which at first passed over G4 in every seed because of it.

**How it showed.** A line had no majority for 31 s. Two copies then met on the lease plane, but not on the point plane. Output stayed off, as the promise says for settings that nobody has confirmed for 30 s, and the audit called G4 broken.

**Cause.** It counted only those seconds toward the lapse in which a fault struck the point plane alone.

**Fix.** While such a fault still leaves the log without a majority, any earlier second without one counts. The storm judges G4 again.

**Tests.** `only_a_long_outage_whose_log_still_has_no_majority_excuses_output`, `settings_that_have_lapsed_with_no_majority_at_all_stop_output_until_the_log_has_one`, and that seed.

**Cost.** None.
