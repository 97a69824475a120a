# A latch is lost with the state

**Showed.** Loops latched while nothing could be saved, and then the holder and the gateway failed. A tracked outer loop, a tracked loop whose rack
answered late, and a loop whose sensor had failed all came back in automatic.

**Cause.** An approximate start guessed at a lost latch from where the actuators stood.

**Fix.** It does not guess: every loop with `latch = true` that has ever run goes to manual, unless a timely order says otherwise. The loops below a
latched outer loop hold too. They used to take their own measurement for a setpoint, and so opened a valve that the safe state had shut.

**Test.** `a_latch_that_was_never_saved_outlasts_the_state_whatever_set_it`, `a_cascade_that_the_safe_state_has_latched_is_released_without_a_bump`.
`an_order_that_was_given_while_control_was_down_sets_nothing_going` now expects the latch.

**Cost.** After an approximate start, as after the safe state, an operator must release each latching loop.
