# An idle pump's unsaved trip is lost

**Showed.** A pump in automatic tripped while it was idle, nothing could be saved, and control lost its state. The pump started when its level next called for it.

**Cause.** The saved points and the device were just as they would have been with no trip.

**Fix.** Each `cycle` in a gateway's log names the automatic motors that are tripped, and a starting gateway reports the last such list with its outputs. An approximate start trips those again, with their
first cause. If the log [may have lost its end](a-forgotten-dose-runs-again.md), every idle motor in automatic trips, with cause 3.
At first an earlier release's log counted as such, so the upgrade itself tripped them. That one start now goes by the saved points, as that release would have.

**Test.** `a_pump_that_tripped_while_idle_stays_tripped_though_that_was_never_saved`, `with_its_gateways_log_lost_too_an_idle_pump_trips_and_a_running_one_runs_on`,
`the_last_cycles_trips_are_found_behind_an_idle_life_but_not_in_a_copy_of_its_file`, `the_log_of_an_earlier_release_casts_no_doubt_on_the_saved_points`.

**Cost.** Idle automatic motors need a reset after a blackout that rebooted their gateway's machine. A field in the log, and one in a starting gateway's scan (protocol 8).
