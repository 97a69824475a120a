# Restarting a line's only gateway trips its motors, when a standby is down

**Showed.** Its first command came 3.15 s after the restart, just after its own safe state.

**Cause.** It waited a second lease for the missing copy, and two leases are exactly `hold_ms`.

**Fix.** [The holder vouches for a gateway that restarts at once](an-epoch-falls-after-a-token.md), which then waits 0.2 s after its silence. The wait on every copy's word, without most gateways, is now half a lease, and never over half of what is left of `hold_ms`.

**Test.** `a_gateway_that_restarts_at_once_beside_dead_nodes_is_driven_before_its_safe_state`; `a_gateway_that_every_copy_vouches_for_is_driven_before_its_safe_state`.

**Cost.** None.
