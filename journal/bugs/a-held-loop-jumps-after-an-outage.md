# A held loop jumps after an outage

**Showed.** A heater with `safe = "hold"` stood at 30% through the safe state while its tank cooled. When control returned it jumped to 100%.

**Cause.** The controller started again only if its actuator had moved. The derivative also took the change over any gap for that of half a second.

**Fix.** It starts again, with its ramp, after the safe state and after any gap longer than `hold_ms`, such as a gateway's long absence. Over a
shorter gap the derivative takes the true slope.

**Test.** `a_loop_whose_valve_was_held_through_an_outage_goes_on_from_there`,
`the_derivative_does_not_take_the_rise_of_a_whole_gap_for_that_of_one_step`.

**Cost.** None.
