# The integral winds up

**Showed.** A heater was at 100%, 40 degrees short, and its gain was lowered from 8 to 2. Twenty degrees above the setpoint it was still at 100%. A
loop that was put in automatic far above its setpoint stuck at its limit in the same way.

**Cause.** Retuning kept the unlimited output the same, by adding 240% to the integral. Nothing ever brought an integral back from beyond a limit.

**Fix.** At a limit, retuning changes the integral only by what it takes to stay there. Where both the output and the integral are beyond a limit, the
excess is taken off. That moves no output, and leaves alone what feedforward has added and the bias of a loop with no integral action.

**Test.** `a_loop_that_is_retuned_at_a_limit_stays_there_and_gains_no_integral_beyond_that`,
`a_loop_that_started_far_from_its_setpoint_leaves_its_limit_when_it_passes_it`. The rest of `crates/control/tests/line/control_law.rs` holds each term
to values worked out by hand, since the simulator's reference controller runs this same code.

**Cost.** None.
