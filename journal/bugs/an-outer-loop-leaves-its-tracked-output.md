# An outer loop leaves its tracked output

**Showed.** Tracking put an outer loop at 0% and latched it, which shut the steam. The valve's rack was silent for 3 s. Still in manual, the loop went
to 60%, and the steam opened.

**Cause.** Only a loop with actuators of its own kept what tracking had put. An outer loop took the inner one's working setpoint, which had followed
the measurement.

**Fix.** An outer loop in manual keeps its tracked output. After the safe state the loops below it hold, so that this output cannot open anything
either.
It also keeps an output that an operator chose, unless the safe state comes or the inner loop is taken out of cascade.

**Test.** `an_outer_loop_in_manual_keeps_its_output_while_the_loop_below_is_interrupted`,
 `a_latched_cascade_keeps_its_valve_shut_until_it_is_released_or_moved`.

**Cost.** None.
