# A halt with two limits is not saved

**Found by** an outside test of the fixes.

**How it showed.** One point trips a pump above 5, and a motor at another gateway above 50. With that gateway and a copy down, a write of 10 stopped the pump after 1 s, and got 503. Release 0.2.0 saved it at once.

**Cause.** The value halts one motor and frees the other, so it waits for [witnesses](../decisions/a-write-has-witnesses.md).

**Fix.** None yet. It cannot be saved safely, but its halt should go to the holder at once, and the refusal should name the true cause.

**Test.** `a_halt_that_frees_another_motor_is_saved_without_that_ones_gateway_and_a_copy`, which is expected to fail.

**Cost.** None.
