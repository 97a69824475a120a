# A gateway stays dark beside a dead machine

**Showed.** A machine with a copy and half the gateways died, and another gateway restarted with a sound disk. It got no command, though a majority served throughout.

**Cause.** It cannot tell its disk from an image from before a token, of which only the dead nodes would know.

**Fix.** In part. [The holder vouches for a gateway that restarts within about a second](an-epoch-falls-after-a-token.md). One that was off for longer still waits, says for whom, and needs `baton arbiter admit`. That is in the README's known issues.
To end the wait, a majority would have to draw an epoch above any token without having heard of it, which needs a new layout of epochs. That has not been built.

**Test.** `a_gateway_that_restarts_at_once_beside_dead_nodes_is_driven_before_its_safe_state`. `a_majority_drives_a_gateway_that_returns_beside_a_dead_machine` is expected to fail.

**Cost.** None.
