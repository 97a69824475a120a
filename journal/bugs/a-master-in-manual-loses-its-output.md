# A master in manual lost its output

**Found by** an outside test.

**It showed** as a valve that stayed at 100%, for 40%, after its loop had tracked for a second.

**Cause.** A master followed its follower's working setpoint whenever that loop did not listen, whatever the reason.

**Fix.** [Why a loop does not listen](../decisions/why-a-loop-does-not-listen.md). An outer loop had the same fault with an output that it had found after the safe state. That is now its own, once the loop below has worked to it.

**Test.** `a_master_in_manual_holds_through_tracking_a_bad_reading_and_a_lost_device`, in `crates/control/tests/line`.

**Cost.** See that decision.
