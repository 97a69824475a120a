# The judges excuse the whole rest of a run

**Showed.** By reading. No failure was hidden in the seeds that were then run.

**Cause.** Several excuses began with a fault and never ended, or covered more than the fault could explain.

| After | This was excused | Now |
|---|---|---|
| a reseed, or too many bad disks | G4, a healed majority's progress, and an approximate start that was not announced | nothing |
| the same | control on an old setpoint, however late it was saved | only writes from before the reseed, or beside an old disk that nobody noticed |
| too many bad disks, one of them old | G1, G2 and G5 to G8 | G5 and G6: [the known issue](what-no-design-can-save.md) |
| a clock beyond the margin | an open window | only until a lease later |
| a copy's one sync of a new ceiling | G4 for the 2 s around it, since the simulator took that copy to be catching up | only if its disk is stalled or full |
| a copy's own word that it is catching up | a healed majority's progress | not if enough others serve. A copy that goes back to catching up without cause fails its seed |

The simulator's power cut also left a gateway's log whole, where a real one must be taken to have lost its end.

**Fix.** The last column. A log now has a gap after a power cut, so `a_new_dose_runs_though_its_gateway_lost_power_together_with_most_disks` shows [that known issue](a-forgotten-dose-runs-again.md) by a reboot too.
The stories that need a whole log after an outage had passed only by that kindness. They now kill the gateways' processes, and assert what they did.
Those that say only that no dose runs twice keep their power cut.

**Test.** `most_disks_being_bad_excuses_no_falling_epoch`, `output_is_owed_after_a_reseed_too`, and every seed.

**Cost.** None.
