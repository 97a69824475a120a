# A force elsewhere let a master reopen a valve

**Found by** an outside test.

**It showed** as a valve that went from 5% to 40% when its loop was put back in cascade, while another follower's valve was forced. Release 0.2.0 was sound.

**Cause.** A master in manual let any force below it excuse every absence of every follower.

**Fix.** [A loop says that it has left](../decisions/a-loop-says-that-it-has-left.md).

**Test.** `a_valve_goes_only_where_it_was_asked_to_whatever_has_interrupted_its_loops`, in `crates/control/tests/line`.

**Cost.** See that decision.
