# An abort started a stopped motor

**Found by** an outside tester, by reading.

**It showed** as a pump that an operator had stopped, and that the logic for a stop or an abort started again.

**Cause.** Only a hold heeded such a stop.

**Fix.** All three do. A timed stop that needs the motor then holds, and a resume starts it.

**Test.** `neither_an_abort_nor_a_stop_starts_a_motor_that_an_operator_has_stopped`, in `crates/control/tests/line/owners`.

**Cost.** An abort goes without that motor.
