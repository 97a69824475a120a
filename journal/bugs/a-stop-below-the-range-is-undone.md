# A motor that its device stops with a value below its range starts again

**Showed.** An output had `raw = [4000, 20000]`, and its device stopped it by setting the register to 0. The pump was on again within a cycle. A dose opened twice, and was `done`.

**Cause.** A read-back took that for 0%. The look before each command took it for -25%, which is not off, and so wrote the output again.

**Fix.** Both decode outputs in one way.

**Test.** `a_motor_that_its_device_stops_with_a_value_below_its_range_is_not_started_again`.

**Cost.** None.
