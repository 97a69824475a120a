# An abort's quench in a plain tank stayed shut

**Found by** a tester of the fixes of batches, one of which had caused it.

**Showed.** An abort's phase opened a valve of a tank with no phases, before the batch had that tank. It gave 0 s of inhibitor of 2, and was complete.

**Cause.** An actuator had been made to come with the unit that declares it. `baton check` makes a phase need such a unit only if that has phases, so this one was barred in silence.

**Fix.** A phase with `on` has what it owns while it is at work. An actuator comes with its tank only if every step that can move it takes that tank.

**Test.** `a_phase_moves_the_valve_of_a_tank_with_no_phases_that_it_does_not_need`.

**Cost.** A plain tank's pump that some step moves without `needs` is again not stopped by the tank's release.

**Not done.** To refuse the file was passed over: 0.4.0 ran it rightly, and a phase with `on` cannot have `needs`.
