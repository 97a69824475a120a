# A loop with derivative but no integral action loses its bias

**Showed.** Its sensor was bad for 3 s, and returned while the level was moving. Back at its setpoint, the valve that had stood at 50% was at 65.6%
for good.

**Cause.** While the derivative's filter warms up, the slope is hidden in the integral, which in such a loop is the bias.

**Fix.** That share goes into the offset, which glides away.

**Test.** `a_loop_with_derivative_but_no_integral_action_keeps_its_bias_through_a_bad_reading`.

**Cost.** None.
