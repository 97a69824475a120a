# An idle stop disarmed an abort's quench

**Found by** an outside test.

**It showed** as an abort with no quench, after a stop had been written to its idle pump.

**Cause.** The fix of [an-abort-starts-a-stopped-motor](an-abort-starts-a-stopped-motor.md) counted any write of a stop.

**Fix.** It counts only if the motor had been told to run.

**Test.** `a_stop_of_an_idle_motor_does_not_keep_it_from_an_abort`, in `crates/control/tests/line`.

**Cost.** To keep an idle motor off takes a lock-out.
