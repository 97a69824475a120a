# A far master undid a watchdog

**Found by** an outside test.

**It showed** as a valve that its rack's watchdog had shut, and that opened to 40% when its loop's tracking ended. Release 0.2.0 was sound.

**Cause.** The master saw the safe state only in its own section, and tracking hid the second in which the follower showed the move.

**Fix.** [A loop says that it has left](../decisions/a-loop-says-that-it-has-left.md).

**Test.** `a_valve_goes_only_where_it_was_asked_to_whatever_has_interrupted_its_loops`, in `crates/control/tests/line`.

**Cost.** See that decision.
