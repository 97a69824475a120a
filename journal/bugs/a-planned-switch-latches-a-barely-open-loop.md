# A planned switch latches a barely open loop

**Found by** an outside test.

**How it showed.** A rack's only open valve opened and shut with a ripple. One switch in four latched its loop, and tripped the idle pump beside it.

**Cause.** The spare saw the valve open, the partner shut it, and the first command opened it. The link took that for a watchdog's work, and nobody asked the holder.

**Fix.** [One verdict for each device](../decisions/one-verdict-for-each-device.md). The link still withholds that command, and marks what it has found as inherited.

**Test.** `field/paired.rs`, `a_loops_valve_that_has_shut_since_the_call_is_left_for_the_holder_to_judge`.

**Cost.** That command is still lost, as before.
