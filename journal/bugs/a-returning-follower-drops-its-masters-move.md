# A returning follower dropped its master's move

**Found by** an outside test.

**It showed** as a `.MAN` that was saved and never carried out, within a second of a noisy follower's return to cascade.

**Cause.** During [that handshake](../decisions/a-loop-says-that-it-has-left.md) a master follows its follower, and took no move.

**Fix.** It keeps the move until the follower listens. If the return is broken off, the move lapses after a second, so none lies in wait. To obey at once was ruled out: the follower would start without a bump at the new setpoint, and one with no integral action would never get there.

**Test.** `a_move_during_a_followers_return_is_made_when_that_ends_or_never`, in `crates/control/tests/line`.

**Cost.** Two words for each master.
