# After a reseed, a dose is refused though its gateway's log is whole

**Showed.** The `reseed` drill got a 409 that said that a gateway's log might be incomplete. No gateway had restarted.

**Cause.** It came with [the refusal of ids that everybody may have forgotten](a-forgotten-dose-runs-again.md). A gateway vouched for its log in its beacons and scans, but not in its answers to probes, which a copy took for the latest word.

**Fix.** Every report that leaves a gateway says whether its log is whole.

**Test.** `a_reseed_stops_no_dose_at_a_copy_that_has_just_probed_the_gateway`.

**Cost.** None.
