# An abort between steps leaves the kettle hot

**Found by** an outside test, on real processes.

**How it showed.** An abort found a step in `Starting`. None of its logic ran, and acid resin stayed at 90 °C.

**Cause.** Such a step went straight back to `Idle`. For one scan between two steps there was no step at all.

**Fix.** The next step begins, and runs its logic for the hold, stop or abort before it goes back. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_hold_a_stop_or_an_abort_in_any_scan_between_two_steps_runs_some_steps_logic_for_it`.

**Cost.** A held batch may show a step as `starting`.
