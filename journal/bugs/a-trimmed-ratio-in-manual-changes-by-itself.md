# A trimmed ratio in manual changed by itself

**Found by** an outside test.

**It showed** as a ratio of 0.50 that became 0.67, when the wild flow fell while its meter was bad for a second.

**Cause.** A master followed its follower's working setpoint whenever that loop did not listen, whatever the reason. It so divided the old setpoint by the new flow.

**Fix.** [Why a loop does not listen](../decisions/why-a-loop-does-not-listen.md).

**Test.** `a_master_in_manual_holds_through_tracking_a_bad_reading_and_a_lost_device`, in `crates/control/tests/line`.

**Cost.** See that decision.
