# A bad meter let a master undo the safe state

**Found by** an outside test.

**It showed** as a valve that opened to 40% after the safe state, if its meter came back 2 s later than its output.

**Cause.** With no reading the follower kept its old working setpoint, and the master followed that. The handshake was over before the meter was back.

**Fix.** [A loop says that it has left](../decisions/a-loop-says-that-it-has-left.md). The handshake counts from the first good reading.

**Test.** `a_valve_goes_only_where_it_was_asked_to_whatever_has_interrupted_its_loops`, in `crates/control/tests/line`.

**Cost.** See that decision.
